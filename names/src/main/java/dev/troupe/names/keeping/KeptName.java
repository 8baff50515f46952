package dev.troupe.names.keeping;

import dev.troupe.names.directory.LookupResult;
import dev.troupe.names.keeping.LedgerClient.History;
import dev.troupe.names.keeping.Phase.Dormant;
import dev.troupe.names.keeping.Phase.Preparing;
import dev.troupe.names.keeping.Phase.Simple;
import dev.troupe.names.lock.Memory;
import dev.troupe.names.resource.Release;
import dev.troupe.names.rpc.Asker;
import dev.troupe.names.wire.NamesAnswer;
import dev.troupe.names.wire.NamesAnswer.Plain;
import dev.troupe.names.wire.NamesQuestion.Parting;
import dev.troupe.names.wire.NamesQuestion.Purpose;
import dev.troupe.process.NodeId;
import dev.troupe.process.Reason;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The name of a kept process on this node: it is won and given up here, and this decides whether
 * the process runs. It is a superclass of {@link Activation}, not a field, to spare each process an
 * object.
 *
 * <p>Having won the name, it runs the process only for one of three reasons: a majority is sure of
 * it; somebody is found, after the win or by the last holder, to be waiting for it still; or the
 * ledger has a start that is newer than any stop. The ledger is eventually consistent, so it is
 * believed only in a calm cluster, if a majority remembers the same, or if all that is missing for
 * both is two members. In a calm cluster, a start that no majority remembers must also pass {@link
 * ForgottenStarts}. With none of these reasons it gives up the name, or is {@link Dormant} if the
 * name's resource needs it.
 *
 * <p>A kind that {@linkplain EntityKind#startsOnDemand starts on demand} needs somebody who waits,
 * or a move. It asks the ledger only if that is said to have a start, as from an earlier release.
 */
abstract class KeptName extends ActivationRecord {
  /** Somebody who waits to hear that the process runs, or that the name has its resource. */
  record Summons(Asker asker, Purpose purpose, boolean live) {}

  private static final Duration BETWEEN_CONSULTATIONS = Duration.ofSeconds(1);

  final EntityKind kind;
  Phase phase = Simple.CLAIMING;
  @Nullable List<Summons> waiting;
  @Nullable ResourceHold resourceHold;
  @Nullable Succession succession;
  private boolean remembered;
  private boolean partlyRemembered;

  /** Whether somebody has found reason to think that the process should run. */
  private boolean isDoubted;

  KeptName(EntityHost entityHost, EntityKind kind, String name) {
    super(entityHost, name);
    this.kind = kind;
  }

  /** Runs a process that has been asked for. */
  abstract void begin();

  /** Runs a process that is kept already. */
  abstract void run();

  /** This has left the directory. Everyone who waits gets the answer. */
  abstract void onGone(NamesAnswer answer);

  /** Whether the name has been won, and has a resource. */
  boolean hasResource() {
    return resourceHold != null;
  }

  @Override
  boolean storesStarts() {
    return kind.storesStarts();
  }

  @Override
  public boolean signs() {
    return hasResource();
  }

  @Override
  protected void onHeld(Memory memory, @Nullable NodeId previous) {
    if (!hold().wasHandedOver()) {
      entityHost.successions.abandon(this, Reason.NO_CONNECTION);
    }
    if (memory == Memory.SURE) {
      onRemembered();
    }
    if (kind.resources != null) {
      resourceHold = new ResourceHold(this);
      boolean ready = resourceHold.open(kind.resources, previous);
      answerLocators();
      if (!ready) {
        phase = new Preparing(memory);
        if (!staysAsleep(memory)) {
          var _ = resourceHold.wake();
        }
        return;
      }
    }
    decide(memory);
  }

  @Override
  protected void onRival(LookupResult rival) {
    rival.host().ifPresent(node -> leave(Parting.WITHDRAW, new NamesAnswer.Elsewhere(node)));
  }

  @Override
  protected void onNoMajority() {
    leave(Parting.WITHDRAW, Plain.UNSURE);
  }

  /** Whether live work waits for it. If not, its start is part of a recovery. */
  boolean isAwaited() {
    return waiting != null && waiting.stream().anyMatch(Summons::live);
  }

  void onResourceReady() {
    if (phase instanceof Preparing(Memory memory)) {
      decide(memory);
    }
  }

  /** Somebody has found reason to think that the process should run. */
  void doubt() {
    isDoubted = true;
    boolean sleepsOnPurpose = kind.startsOnDemand() && isProven();
    if (phase == Dormant.CERTAIN && !sleepsOnPurpose && isAwake(Memory.NONE)) {
      stayDown(Dormant.IN_DOUBT, Plain.UNSURE);
    }
  }

  /** Somebody waits for a process that is dormant. */
  void rouse(Summons summons) {
    if (isAwake(Memory.NONE)) {
      phase = Simple.VERIFYING;
      inquire(summons);
    }
  }

  /** Gives up a name that was held only for a resource which needs it no longer. */
  void leaveIfUnused() {
    if (phase instanceof Dormant && !isNeededByResource()) {
      leave(phase == Dormant.CERTAIN ? Parting.FORGET : Parting.ABANDON, Plain.NO, unused());
    }
  }

  @Override
  boolean review(Runnable then) {
    if (phase != Dormant.IN_DOUBT) {
      return super.review(then);
    }
    phase = Simple.VERIFYING;
    consultLedger(then);
    return true;
  }

  boolean hasWaitingSenders() {
    return !waitingSenders().isEmpty();
  }

  boolean isAwaitedBy(Summons summons) {
    return waiting != null && waiting.contains(summons);
  }

  List<Asker> waitingSenders() {
    return waiting == null
        ? List.of()
        : waiting.stream().filter(it -> it.purpose() == Purpose.USE).map(Summons::asker).toList();
  }

  /** Gives up the name, and answers everyone who waits. */
  void leave(Parting parting, NamesAnswer answer, Release why) {
    if (resourceHold != null) {
      resourceHold.release(why);
    }
    entityHost.directory.remove(this, parting);
    onGone(answer);
  }

  void leave(Parting parting, NamesAnswer answer) {
    leave(parting, answer, new Release.Lost());
  }

  /** Gives the name to the node on which its successor waits. */
  void leave(EntityHandoff handOver, Release why) {
    succession = null;
    if (resourceHold != null) {
      resourceHold.release(why);
    }
    entityHost.directory.handOver(this, handOver.nextOwner, handOver::complete);
    onGone(new NamesAnswer.Elsewhere(handOver.nextOwner));
  }

  Release unused() {
    return entityHost.isClosing() ? new Release.Lost() : new Release.Unused();
  }

  /** A slow request must not bring back a process that was stopped after its asker gave up. */
  void inquire(Summons summons) {
    summons.asker().isStillWaiting(wanted -> onInquired(summons, wanted));
  }

  void answerAll(NamesAnswer answer) {
    if (waiting != null) {
      waiting.forEach(summons -> summons.asker().reply(answer));
      waiting = null;
    }
  }

  void answer(Predicate<Summons> which, NamesAnswer here) {
    if (waiting != null) {
      waiting.removeIf(summons -> which.test(summons) && serve(summons, here));
      waiting = waiting.isEmpty() ? null : waiting;
    }
  }

  private boolean serve(Summons summons, NamesAnswer here) {
    if (summons.purpose() != Purpose.USE && !ensureSaved()) {
      return false;
    }
    if (summons.purpose() == Purpose.USE && !(here instanceof NamesAnswer.Elsewhere)) {
      addCacher(summons.asker().node());
    }
    summons.asker().reply(here);
    if (succession instanceof Successor successor) {
      successor.onOfferedTo(summons.asker().node());
    }
    return true;
  }

  /** If not, it decides anew once the resource is ready. */
  private boolean isAwake(Memory memory) {
    boolean isAwake = resourceHold == null || resourceHold.wake();
    if (!isAwake) {
      phase = new Preparing(memory);
    }
    return isAwake;
  }

  private boolean staysAsleep(Memory memory) {
    return kind.startsOnDemand()
        && waiting == null
        && !isAwaited()
        && (memory == Memory.SURE || !isDoubted);
  }

  private void decide(Memory memory) {
    if (staysAsleep(memory)) {
      // The replicas go on remembering it, so a next owner gets its name before anybody asks.
      stayDown(Dormant.CERTAIN, Plain.NO);
      return;
    }
    if (!isAwake(memory)) {
      return;
    }
    remembered = memory == Memory.FADED || memory == Memory.SURE;
    partlyRemembered = memory == Memory.PARTIAL;
    if (memory == Memory.SURE) {
      onRevived(0);
      run();
      return;
    }
    phase = Simple.VERIFYING;
    if (succession != null) {
      begin();
    } else if (waiting == null) {
      consultLedger(() -> {});
    } else {
      waiting.forEach(this::inquire);
    }
  }

  private void onInquired(Summons summons, boolean wanted) {
    if (phase != Simple.VERIFYING || waiting == null) {
      return;
    }
    if (wanted) {
      begin();
      return;
    }
    waiting.remove(summons);
    summons.asker().reply(Plain.UNSURE);
    if (waiting.isEmpty()) {
      waiting = null;
      consultLedger(() -> {});
    }
  }

  private void consultLedger(Runnable then) {
    boolean calm = entityHost.calm.prevails();
    if (!calm && !remembered && !(partlyRemembered && entityHost.calm.prevailsButForAFew())) {
      stayDown(Dormant.IN_DOUBT, Plain.UNSURE);
      entityHost.rpc.soon(then);
      return;
    }
    Consumer<Optional<History>> conclude =
        history -> {
          onConsulted(history, calm);
          then.run();
        };
    // What a majority remembers runs again however long a home is away, so none is waited for.
    Set<String> dispensable = entityHost.calm.dispensable();
    if (!remembered && dispensable.size() > 1) {
      entityHost.ledgerClient.readLastCopies(name(), dispensable, conclude);
      return;
    }
    entityHost.ledgerClient.read(
        name(),
        remembered ? entityHost.calm::missedNames : () -> dispensable,
        history -> {
          if (remembered || !calm || history.filter(History::isKept).isEmpty()) {
            conclude.accept(history);
          } else {
            entityHost.ledgerClient.forgotten.check(
                name(),
                history.orElseThrow().started(),
                stands -> conclude.accept(stands ? history : Optional.empty()));
          }
        });
  }

  private void onConsulted(Optional<History> read, boolean calm) {
    if (phase != Simple.VERIFYING) {
      return;
    }
    History history = read.orElse(new History(0, 0));
    if (history.isKept()) {
      onRevived(history.started());
      run();
    } else if (waiting == null) {
      if (history.started() > 0) {
        entityHost.ledgerClient.removeStartsBefore(name(), history.stopped());
      }
      stayDown(read.isPresent() && calm ? Dormant.CERTAIN : Dormant.IN_DOUBT, Plain.NO);
    }
  }

  /** In doubt, the failovers ask again about a name that is given up, but not about one held. */
  private void stayDown(Dormant dormant, NamesAnswer answer) {
    if (resourceHold == null) {
      leave(dormant == Dormant.CERTAIN ? Parting.FORGET : Parting.WITHDRAW, answer);
      return;
    }
    phase = dormant;
    leaveIfUnused();
    if (phase == Dormant.IN_DOUBT && (remembered || partlyRemembered)) {
      entityHost.rpc.after(BETWEEN_CONSULTATIONS, () -> review(() -> {}));
    } else if (phase == Dormant.IN_DOUBT) {
      entityHost.reconciler.reviewLater(this);
    } else if (phase == Dormant.CERTAIN && remembered) {
      remembered = false;
      entityHost.holder.disaffirm(hold(), _ -> {});
    }
  }

  private boolean isNeededByResource() {
    return resourceHold != null && resourceHold.keepsName();
  }

  private void answerLocators() {
    if (waiting != null) {
      Predicate<Summons> locates = it -> it.purpose() == Purpose.LOCATE;
      waiting.stream().filter(locates).forEach(summons -> summons.asker().reply(Plain.YES));
      waiting.removeIf(locates);
      waiting = waiting.isEmpty() ? null : waiting;
    }
  }
}
