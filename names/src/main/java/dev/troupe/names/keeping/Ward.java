package dev.troupe.names.keeping;

import dev.troupe.names.Escalation;
import dev.troupe.names.directory.Resident;
import dev.troupe.names.directory.Sighting;
import dev.troupe.names.site.Asker;
import dev.troupe.names.wire.Answer;
import dev.troupe.names.wire.Answer.Plain;
import dev.troupe.names.wire.Keys;
import dev.troupe.names.wire.Question.Parting;
import dev.troupe.names.wire.Question.Purpose;
import dev.troupe.process.NodeId;
import dev.troupe.process.Reason;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One kept process on this node. It keeps the name while the process is restarted. */
final class Ward extends Resident {
  /** Somebody who waits to hear that the process runs. */
  record Summons(Asker asker, Purpose purpose) {}

  private sealed interface Phase permits Simple, Failed, Leaving {}

  private enum Simple implements Phase {
    CLAIMING,
    /** The name is won, and the ledger is asked whether the process should run. */
    VERIFYING,
    RUNNING,
    RESTARTING,
    GONE
  }

  /** The name stays here, or the next message would start the process again elsewhere. */
  private record Failed(Reason reason) implements Phase {}

  private record Leaving(Departure departure) implements Phase {}

  private enum Saving {
    NOT_YET,
    CHECKING,
    ADDING,
    DONE
  }

  final Kind kind;
  private final Keeper keeper;
  private Phase phase = Simple.CLAIMING;
  private Saving saving = Saving.NOT_YET;

  /** Whether a claim has gone out while nobody was waiting for the process. */
  private boolean tentative;

  private @Nullable Worker worker;
  private @Nullable Restarts restarts;
  private @Nullable List<Summons> waiting;

  Ward(Keeper keeper, Kind kind, String name) {
    super(name);
    this.keeper = keeper;
    this.kind = kind;
  }

  boolean isRunning() {
    return phase == Simple.RUNNING;
  }

  /** Whether it belongs in the ledger. */
  boolean isKept() {
    return phase == Simple.RUNNING
        || phase == Simple.RESTARTING
        || (phase instanceof Leaving(var departure) && departure.isMove());
  }

  boolean mayLeave() {
    return phase == Simple.RUNNING || phase == Simple.RESTARTING || phase instanceof Failed;
  }

  /** Its heir would not know of an add that is on its way. */
  boolean mayMove() {
    return mayLeave() && !(saving == Saving.ADDING && isKept());
  }

  @Nullable Worker worker() {
    return worker;
  }

  void summon(Summons summons) {
    if (waiting == null) {
      waiting = new ArrayList<>(1);
    }
    waiting.add(summons);
    if (summons.purpose() == Purpose.START && phase instanceof Failed) {
      restarts = null;
      begin();
    }
    serve();
  }

  @Override
  public boolean isTentative() {
    tentative |= phase == Simple.CLAIMING && !isWanted();
    return tentative;
  }

  @Override
  protected void onHeld(boolean known) {
    if (known) {
      tentative = false;
      run();
      keeper.bookkeeper.saveLater(this);
    } else if (isWanted()) {
      begin();
    } else {
      phase = Simple.VERIFYING;
      verify();
    }
  }

  @Override
  protected void onRival(Sighting rival) {
    rival.host().ifPresent(node -> leave(Parting.WITHDRAW, new Answer.Elsewhere(node)));
  }

  @Override
  protected void onNoMajority() {
    leave(Parting.WITHDRAW, Plain.UNSURE);
  }

  @Override
  public void onLost() {
    if (worker != null) {
      worker.evict(Reason.NAME_LOST);
    }
    Phase last = phase;
    leave(Parting.ABANDON, Plain.UNSURE);
    if (last instanceof Leaving(var departure)) {
      departure.abort();
    }
  }

  @Override
  protected Answer whereabouts() {
    if (phase instanceof Failed(Reason reason)) {
      return new Answer.GivenUp(reason);
    }
    return isRunning() && worker != null && worker.isAlive()
        ? new Answer.Here(worker.number())
        : Plain.BUSY;
  }

  void onDeath(Reason reason) {
    dropWorker();
    if (phase instanceof Leaving(var departure)) {
      departure.onDeath(reason);
      return;
    }
    takeCachers();
    if (reason.isOrderly()) {
      retire();
    } else if (phase == Simple.RUNNING) {
      restart(reason);
    }
  }

  /** {@code then} hears whether that worked. One that was given up is only forgotten. */
  void moveTo(NodeId heir, Consumer<Boolean> then) {
    depart(new Departure(keeper, this, phase instanceof Failed ? null : heir, false, then));
  }

  /** Stops for good. {@code then} hears whether that is certain. */
  void dismiss(Consumer<Boolean> then) {
    depart(new Departure(keeper, this, null, true, then));
  }

  /** Stops for good, with nobody waiting to hear of it. */
  void retire() {
    depart(new Departure(keeper, this, null, false, _ -> {}));
  }

  /** Stays down until it is started by hand. */
  void giveUp(Reason reason) {
    phase = new Failed(reason);
    if (worker != null) {
      worker.evict(Reason.SHUTDOWN);
      dropWorker();
    }
    saving = Saving.NOT_YET;
    keeper.bookkeeper.remove(name(), () -> {});
    kind.owner.accept(new Escalation(kind.name, Keys.id(name()), reason));
    serve();
  }

  /** Gives up the name, and answers everyone who waits. */
  void leave(Parting parting, Answer answer) {
    keeper.directory.remove(this, parting);
    onGone(answer);
  }

  void onGone(Answer answer) {
    phase = Simple.GONE;
    dropWorker();
    answerAll(answer);
  }

  void ensureSaved() {
    if (saving == Saving.NOT_YET && isKept()) {
      saving = Saving.CHECKING;
      keeper.bookkeeper.saveIfMissing(this);
    }
  }

  void add() {
    if (isKept()) {
      saving = Saving.ADDING;
      keeper.bookkeeper.save(this);
    }
  }

  void onSaved(boolean saved) {
    if (saving != Saving.CHECKING && saving != Saving.ADDING) {
      return;
    }
    saving = saved ? Saving.DONE : Saving.NOT_YET;
    if (saved) {
      serve();
    } else {
      keeper.bookkeeper.saveLater(this);
      answerAll(Plain.UNSURE);
    }
  }

  private void depart(Departure departure) {
    phase = new Leaving(departure);
    departure.start();
  }

  /** A stale replica, or a slow request, must not bring back a process that was stopped. */
  private void verify() {
    boolean calm = keeper.bookkeeper.isCalm();
    keeper.bookkeeper.contains(
        name(),
        listed -> {
          if (phase != Simple.VERIFYING) {
            return;
          }
          if (listed.orElse(false) || isWanted()) {
            saving = listed.orElse(false) ? Saving.DONE : Saving.NOT_YET;
            begin();
          } else {
            leave(listed.isPresent() && calm ? Parting.FORGET : Parting.WITHDRAW, Plain.NO);
          }
        });
  }

  private void restart(Reason reason) {
    long now = keeper.site.now();
    if (restarts == null) {
      restarts = new Restarts(kind.options);
    }
    if (!restarts.spend(now)) {
      giveUp(reason);
    } else if (!kind.budget.spend(now)) {
      keeper.giveUpAll(kind, reason);
    } else {
      phase = Simple.RESTARTING;
      kind.factory.onRestart(name(), reason);
      Restarts counted = restarts;
      keeper.site.after(
          restarts.pause(now, keeper.site.random()),
          () -> {
            if (phase == Simple.RESTARTING && restarts == counted) {
              run();
            }
          });
    }
  }

  /** Runs a process that is new, or of which the replicas were not sure. */
  private void begin() {
    if (tentative) {
      tentative = false;
      keeper.holder.affirm(hold());
    }
    phase = Simple.RUNNING;
    if (saving == Saving.NOT_YET) {
      add();
    }
    run();
  }

  private void run() {
    phase = Simple.RUNNING;
    worker = kind.factory.spawn(name(), hold());
    kind.running.incrementAndGet();
    serve();
  }

  private void dropWorker() {
    if (worker != null) {
      worker = null;
      kind.running.decrementAndGet();
    }
  }

  private boolean isWanted() {
    return waiting != null && waiting.stream().anyMatch(summons -> summons.asker().isWaiting());
  }

  /** Answers those who need wait no longer. */
  private void serve() {
    if (phase instanceof Failed(Reason reason)) {
      answerAll(new Answer.GivenUp(reason));
    } else if (waiting != null && whereabouts() instanceof Answer.Here here) {
      waiting.removeIf(summons -> serve(summons, here));
      waiting = waiting.isEmpty() ? null : waiting;
    }
  }

  private boolean serve(Summons summons, Answer here) {
    if (summons.purpose() == Purpose.USE) {
      addCacher(summons.asker().node());
    } else if (saving != Saving.DONE) {
      ensureSaved();
      return false;
    }
    summons.asker().reply(here);
    return true;
  }

  private void answerAll(Answer answer) {
    if (waiting != null) {
      waiting.forEach(summons -> summons.asker().reply(answer));
      waiting = null;
    }
  }
}
