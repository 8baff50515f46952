package dev.troupe.cluster.simulation.processes;

import static dev.troupe.cluster.simulation.Violation.check;

import dev.troupe.cluster.simulation.SimulatedNode;
import dev.troupe.cluster.simulation.SimulatedProcesses;
import dev.troupe.cluster.simulation.Simulation;
import dev.troupe.process.Behavior;
import dev.troupe.process.Context;
import dev.troupe.process.Down;
import dev.troupe.process.Exit;
import dev.troupe.process.Reason;
import dev.troupe.process.Undelivered;
import java.time.Duration;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A process that answers calls and reports all that it sees to the {@link History}. If it has a
 * pace, it also takes the {@link Initiative}.
 */
public class Correspondent implements Behavior<Message> {
  /** Where it runs. */
  protected final SimulatedNode node;

  /** Its source of chance. */
  protected final Simulation simulation;

  private final History history;
  private final @Nullable Duration pace;
  private @Nullable Participant participant;
  private @Nullable Initiative initiative;
  private int unhandled;

  /** {@code pace} is the mean time between its own actions, or null if it only answers. */
  public Correspondent(History history, SimulatedNode node, @Nullable Duration pace) {
    this.history = history;
    this.simulation = history.simulation;
    this.node = node;
    this.pace = pace;
  }

  /** Runs at the end of its start. */
  protected void onStarted(Context<Message> self) {}

  /** Whether it has postponed the note that it is handling. */
  protected boolean postpones(Context<Message> self) {
    return false;
  }

  /** Runs after it has handled a note. */
  protected void afterNote(Context<Message> self) {}

  /** Runs in its stop hook. */
  protected void onStopping(Context<Message> self, Reason reason) {}

  /** It has been started as the kept process of this name. */
  protected final void holdsKept(String name) {
    participant().isKept = true;
    history.onNamed(participant(), name);
  }

  /** Its code will keep the mail of its name waiting for so long. */
  protected final void holdsUpMail(Duration time) {
    participant().slowUntil = simulation.now() + time.toNanos();
  }

  /** Sends a note by that name, which may be slow to decode. */
  protected final void sendTo(String name) {
    Send send = history.deliveries.onSend(participant(), new Target.ByName(name));
    long delay = simulation.between(Duration.ofMillis(1), Duration.ofMillis(50));
    var ballast = simulation.random().nextInt(10) == 0 ? new Message.Delay(delay) : null;
    history.world.named(node, name).send(new Message.Note(send.id, null, ballast));
  }

  /** It is about to try to register a name. */
  protected final void claims(String name) {
    history.onClaim(participant(), name);
  }

  /** It has learned whether it has won the name that it claims. */
  protected final void onClaimEnded(boolean won) {
    Participant me = participant();
    check(won || me.name == null, "P3: %s got a message by a name that it was refused", me);
    if (won && me.claim != null) {
      history.onNamed(me, me.claim);
    }
    me.claim = null;
  }

  /** What the history knows of it. */
  protected final Participant participant() {
    return Objects.requireNonNull(participant);
  }

  /** How many notes it has postponed and not handled, and how many of its calls have not ended. */
  protected final long unfinishedWork() {
    return unhandled
        + participant().watches.stream().filter(it -> it.kind == Watch.Kind.CALL).count();
  }

  /** Runs the body of any handler or callback. */
  protected final void handle(Runnable body) {
    simulation.guard(() -> history.onAct(participant()));
    runMayBlock(body);
  }

  @Override
  public final void onStart(Context<Message> self) {
    participant = history.add(node, self.pid());
    self.trapExits(true);
    Participant me = participant;
    var engine = node.part(SimulatedProcesses.class).engine();
    engine.attach(self.pid(), (_, reason) -> me.buriedWith = reason);
    handle(
        () -> {
          onStarted(self);
          if (pace != null) {
            initiative = new Initiative(history, participant(), pace, this::handle);
            initiative.begin(self);
          }
        });
  }

  @Override
  public final void onMessage(Context<Message> self, Message message) {
    handle(
        () -> {
          if (message instanceof Message.Note note) {
            onNote(self, note);
          } else if (initiative != null) {
            initiative.onMessage(self, message);
          }
        });
  }

  @Override
  public final void onDown(Context<Message> self, Down down) {
    handle(() -> Objects.requireNonNull(initiative).onDown(self, down));
  }

  @Override
  public final void onExit(Context<Message> self, Exit exit) {
    handle(
        () -> {
          history.links.onExit(participant(), exit);
          if (initiative != null) {
            initiative.afterSignal(self, exit.reason());
          }
        });
  }

  @Override
  public final void onUndelivered(Context<Message> self, Undelivered undelivered) {
    handle(
        () -> {
          Send send = history.deliveries.get(((Message.Note) undelivered.message()).id());
          check(send.sender == participant, "P1: %s came back to %s", send, participant);
          history.deliveries.onUndelivered(send);
        });
  }

  @Override
  public final void onStop(Context<Message> self, Reason reason) {
    simulation.note("stops", participant() + " with " + reason);
    participant().hasBegunToStop = true;
    runMayBlock(() -> onStopping(self, reason));
    participant().stoppedWith = reason;
    participant().stoppedAt = simulation.now();
    // It will take nothing more from its mailbox, however long its end is put off.
    participant().blockedUntil = Long.MAX_VALUE;
  }

  private void onNote(Context<Message> self, Message.Note note) {
    Participant me = participant();
    Send send = history.deliveries.get(note.id()).copyFor(me);
    if (send.arrivedAt != me || send.handled) {
      if (send.target instanceof Target.ByName(String name) && name.equals(me.claim)) {
        onClaimEnded(true);
      }
      history.deliveries.onArrival(me, send);
      unhandled++;
      history.links.onMessage(me, send.sender);
    }
    if (postpones(self)) {
      return;
    }
    history.deliveries.onHandled(me, send);
    unhandled--;
    if (note.reply() != null) {
      note.reply().send(new Message.Reply(history.deliveries.onReply(me, send.sender).id, send.id));
    }
    if (initiative != null) {
      initiative.onHeardFrom(self, send.sender);
    }
    afterNote(self);
  }

  private void runMayBlock(Runnable body) {
    Participant me = participant();
    long began = simulation.now();
    long before = me.blockedUntil;
    me.blockedUntil = Long.MAX_VALUE;
    simulation.guard(body);
    me.blockedUntil = simulation.now() > began ? simulation.now() : before;
  }
}
