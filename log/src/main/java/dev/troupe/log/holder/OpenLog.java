package dev.troupe.log.holder;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.troupe.log.wire.Head;
import dev.troupe.log.wire.Operation;
import dev.troupe.log.wire.Version;
import dev.troupe.process.Bytes;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * One name's log, on the node that holds the name. Its methods are steps of the protocol.
 *
 * <p><b>Invariant: a holder starts with everything that any earlier holder has acknowledged or ever
 * will, and what it starts with stands.</b> It has a majority promise its ballot, which fences off
 * the earlier holders, and commits the highest head among them again under that ballot. That needs
 * no clock and no lease.
 */
public final class OpenLog {
  /** So long an opening or a commit may take. */
  public static final Duration PATIENCE = Duration.ofSeconds(5);

  /** Whoever holds the name. It is called in steps of the protocol. */
  public interface Owner {
    /** Whether it is still worth outbidding another holder. */
    boolean holdsName();

    /** The log is open, and this is its state. */
    void onOpened(Bytes state);

    /** The commit is acknowledged. */
    void onCommitted();

    /** The log is closed. The next opening decides a commit that was in flight. */
    void onFailed(String why);
  }

  private final String name;
  private final Holder holder;
  private final Owner owner;
  private Version version = Version.NONE;
  private @Nullable Round round;
  private long deadline;
  private boolean isOpen;
  private boolean isClosed;

  /** Touches nothing, so any thread may make one. */
  public OpenLog(Holder holder, String name, Owner owner) {
    this.holder = holder;
    this.name = name;
    this.owner = owner;
  }

  public String name() {
    return name;
  }

  public void open() {
    deadline = holder.now() + PATIENCE.toNanos();
    bid();
  }

  /** Only once it is open, and while no other commit is in flight. */
  public void commit(Bytes state) {
    deadline = holder.now() + PATIENCE.toNanos();
    version = version.next();
    start(new Operation.Commit(key(), new Head(version, state)), holder.copies);
  }

  public void close() {
    isClosed = true;
    if (round != null) {
      round.cancel();
      round = null;
    }
  }

  void onAgreed(Operation operation, Head highest) {
    round = null;
    if (operation instanceof Operation.Promise) {
      start(new Operation.Commit(operation.name(), new Head(version, highest.state())), 1);
    } else if (isOpen) {
      owner.onCommitted();
    } else {
      isOpen = true;
      owner.onOpened(((Operation.Commit) operation).head().state());
    }
  }

  void onOutbid() {
    if (!isOpen && owner.holdsName() && holder.now() - deadline < 0) {
      bid();
    } else {
      fail("another node has opened it");
    }
  }

  void giveUpIfOverdue(long now) {
    if (now - deadline >= 0) {
      fail("too few of its seats have answered within " + PATIENCE.toSeconds() + " s");
    }
  }

  private void bid() {
    version = new Version(holder.nextBallot(), 0);
    start(new Operation.Promise(key(), version.ballot()), 1);
  }

  private void start(Operation operation, int disks) {
    if (!isClosed) {
      round = new Round(holder, this, operation, disks);
      holder.start(round);
    }
  }

  private void fail(String why) {
    close();
    owner.onFailed(why);
  }

  private Bytes key() {
    return Bytes.copyOf(name.getBytes(UTF_8));
  }
}
