package dev.troupe.names.directory;

import dev.troupe.names.lock.Hold;
import dev.troupe.names.lock.Memory;
import dev.troupe.names.rpc.NamesTiming;
import dev.troupe.names.wire.NamesAnswer;
import dev.troupe.names.wire.NamesAnswer.Plain;
import dev.troupe.names.wire.NamesQuestion.Parting;
import dev.troupe.process.NodeId;
import dev.troupe.process.Reason;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Names that processes register for themselves. */
public final class NameRegistrar {
  /** A process that wants a name. */
  public interface Applicant extends Occupant {
    /** It holds the name, and from now on may act only while {@code hold} is valid. */
    void onHeld(Hold hold);

    /** It did not get the name: the holder was {@code Found}, or else there was no majority. */
    void onDenied(LookupResult rival);

    /** It has given up the name, and lives on. */
    void onUnregistered();

    /** The name under which it is kept, if it is a kept process. */
    default @Nullable String keptName() {
      return null;
    }
  }

  /** By then a rival that was cut off has lost its seats, and the answer is still in time. */
  private static final long FOR_ALL_SEATS = NamesTiming.CLAIM.minusMillis(500).toNanos();

  private final Directory directory;

  public NameRegistrar(Directory directory) {
    this.directory = directory;
  }

  /** The applicant is answered within {@link NamesTiming#CLAIM}. */
  public void register(String name, Applicant applicant) {
    if (!tryRegister(name, applicant)) {
      var waiter = new Waiter(name, applicant);
      directory.rpc.after(NamesTiming.CLAIM, waiter::giveUp);
      waiter.queue();
    }
  }

  /** Tells {@code then} whether the process held the name, once no node sends to it by name. */
  public void unregister(String name, long process, Consumer<Boolean> then) {
    if (directory.get(name) instanceof Registered registered
        && registered.applicant.number() == process
        && registered.state == State.HELD) {
      registered.unregister(() -> then.accept(true));
    } else {
      then.accept(false);
    }
  }

  public void onDeath(String name, Applicant applicant) {
    if (directory.get(name) instanceof Registered registered && registered.applicant == applicant) {
      registered.leave();
    }
  }

  /** Returns false if the outcome depends on another applicant of this node. */
  private boolean tryRegister(String name, Applicant applicant) {
    if (!applicant.isAlive()) {
      applicant.onDenied(new LookupResult.Unsure());
    } else if (directory.get(name) == null) {
      directory.admit(new Registered(name, applicant), true);
    } else if (directory.confirm(directory.rpc.self(), name, false)
        instanceof NamesAnswer.Here here) {
      applicant.onDenied(new LookupResult.Found(directory.rpc.self(), here.process()));
    } else {
      return false;
    }
    return true;
  }

  private enum State {
    CLAIMING,
    HELD,
    UNREGISTERING,
    GONE
  }

  /** An applicant behind another of this node. */
  private final class Waiter {
    private final String name;
    private final Applicant applicant;
    private boolean waiting = true;

    Waiter(String name, Applicant applicant) {
      this.name = name;
      this.applicant = applicant;
    }

    void queue() {
      if (directory.get(name) instanceof Registered first) {
        first.waiters().add(this);
      }
    }

    void resume() {
      if (waiting && tryRegister(name, applicant)) {
        waiting = false;
      } else if (waiting) {
        queue();
      }
    }

    void giveUp() {
      if (waiting) {
        waiting = false;
        applicant.onDenied(new LookupResult.Unsure());
      } else if (directory.get(name) instanceof Registered own
          && own.applicant == applicant
          && own.state == State.CLAIMING) {
        own.onNoMajority();
      }
    }
  }

  private final class Registered extends Resident {
    private final Applicant applicant;
    private final long patientUntil = directory.rpc.now() + FOR_ALL_SEATS;
    private State state = State.CLAIMING;
    private @Nullable List<Waiter> waiters;

    Registered(String name, Applicant applicant) {
      super(name);
      this.applicant = applicant;
    }

    /** Nothing starts the process again if a lack of seats costs it the name. */
    @Override
    public boolean awaitsAllSeats(long now) {
      return now < patientUntil;
    }

    @Override
    protected void onHeld(Memory memory, @Nullable NodeId previous) {
      state = State.HELD;
      applicant.onHeld(hold());
      resumeWaiters();
    }

    @Override
    protected void onRival(LookupResult rival) {
      if (rival instanceof LookupResult.Found) {
        applicant.onDenied(rival);
        leave();
      }
    }

    @Override
    protected void onNoMajority() {
      applicant.onDenied(new LookupResult.Unsure());
      leave();
    }

    @Override
    public void onLost() {
      applicant.evict(Reason.NAME_LOST);
      leave();
    }

    @Override
    protected NamesAnswer whereabouts() {
      return state == State.HELD && applicant.isAlive()
          ? new NamesAnswer.Here(applicant.number())
          : Plain.NO;
    }

    @Override
    public @Nullable String keptName() {
      return applicant.keptName();
    }

    @Override
    protected boolean takesMessages() {
      return !(keptName() instanceof String kept
              && directory.get(kept) instanceof Resident activation)
          || activation.takesMessages();
    }

    void unregister(Runnable then) {
      state = State.UNREGISTERING;
      directory.recall(
          this,
          () -> {
            applicant.onUnregistered();
            leave();
            then.run();
          });
    }

    void leave() {
      if (state != State.GONE) {
        state = State.GONE;
        directory.remove(this, Parting.FORGET);
        resumeWaiters();
      }
    }

    List<Waiter> waiters() {
      if (waiters == null) {
        waiters = new ArrayList<>();
      }
      return waiters;
    }

    private void resumeWaiters() {
      List<Waiter> resumed = waiters;
      waiters = null;
      if (resumed != null) {
        resumed.forEach(Waiter::resume);
      }
    }
  }
}
