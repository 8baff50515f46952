package dev.troupe.names.keeping;

import dev.troupe.names.Escalation;
import dev.troupe.names.directory.Resident;
import dev.troupe.names.directory.Sighting;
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
  record Summons(NodeId from, Purpose purpose, Consumer<Answer> reply) {}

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
    UNDER_WAY,
    DONE
  }

  final Kind kind;
  private final Keeper keeper;
  private Phase phase = Simple.CLAIMING;
  private Saving saving = Saving.NOT_YET;
  private boolean tentative;
  private @Nullable Worker worker;
  private @Nullable Restarts restarts;
  private @Nullable List<Summons> waiting;

  Ward(Keeper keeper, Kind kind, String name, boolean tentative) {
    super(name);
    this.tentative = tentative;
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
      run();
    }
    serve();
  }

  @Override
  public boolean isTentative() {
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
      depart(null, _ -> {});
    } else if (phase == Simple.RUNNING) {
      restart(reason);
    }
  }

  /**
   * Moves to {@code heir}, or stops for good if there is none. {@code then} hears if that worked.
   */
  void depart(@Nullable NodeId heir, Consumer<Boolean> then) {
    var departure = new Departure(keeper, this, phase instanceof Failed ? null : heir, then);
    phase = new Leaving(departure);
    departure.start();
  }

  /** Stays down until it is started by hand. */
  void giveUp(Reason reason) {
    phase = new Failed(reason);
    if (worker != null) {
      worker.evict(Reason.SHUTDOWN);
      dropWorker();
    }
    saving = Saving.NOT_YET;
    keeper.bookkeeper.remove(name(), _ -> {});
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

  void saveUnlessSaved() {
    if (saving == Saving.NOT_YET && isKept()) {
      saving = Saving.UNDER_WAY;
      keeper.bookkeeper.save(this);
    }
  }

  void onSaved(boolean saved) {
    if (saving != Saving.UNDER_WAY) {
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

  /** A stale replica, or a slow request, must not bring back a process that was stopped. */
  private void verify() {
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
            leave(listed.isPresent() ? Parting.FORGET : Parting.WITHDRAW, Plain.NO);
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

  /** Runs a process of which the replicas were not sure. */
  private void begin() {
    if (tentative) {
      tentative = false;
      keeper.holder.affirm(hold());
    }
    run();
    saveUnlessSaved();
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
    return waiting != null;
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
      addCacher(summons.from());
    } else if (saving != Saving.DONE) {
      saveUnlessSaved();
      return false;
    }
    summons.reply().accept(here);
    return true;
  }

  private void answerAll(Answer answer) {
    if (waiting != null) {
      waiting.forEach(summons -> summons.reply().accept(answer));
      waiting = null;
    }
  }
}
