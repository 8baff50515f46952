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
 *
 * <p>A log of {@linkplain #read notes} is open only while it is not empty, so an empty head is the
 * last of its ballot. If a majority holds that very head and has promised no more, no commit is on
 * its way, and the holder starts without a write.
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

  /** The commit that waits for the promises. */
  private @Nullable Bytes deferred;

  private boolean holdsNotes;
  private boolean isLoaded;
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

  /** In place of {@link #open}. It opens the log only if that may not be empty, or to commit. */
  public void read() {
    holdsNotes = true;
    deadline = holder.now() + PATIENCE.toNanos();
    start(new Operation.Read(key()), 1);
  }

  /** Only once it is loaded, and while no other commit is in flight. */
  public void commit(Bytes state) {
    deadline = holder.now() + PATIENCE.toNanos();
    if (isOpen) {
      version = version.next();
      start(new Operation.Commit(key(), new Head(version, state)), holdsNotes ? 1 : holder.copies);
    } else {
      deferred = state;
      bid();
    }
  }

  public void close() {
    isClosed = true;
    if (round != null) {
      round.cancel();
      round = null;
    }
  }

  void onAgreed(Operation operation, Head highest, boolean headsDiffer) {
    round = null;
    switch (operation) {
      case Operation.Read _ when headsDiffer || highest.state().length() > 0 -> bid();
      case Operation.Read _ -> onStored(highest.state());
      case Operation.Promise _ -> onPromised(highest.state());
      case Operation.Commit commit -> onStored(commit.head().state());
    }
  }

  private void onPromised(Bytes found) {
    if (deferred == null) {
      start(new Operation.Commit(key(), new Head(version, found)), 1);
    } else if (found.length() == 0 && owner.holdsName()) {
      isOpen = true;
      start(new Operation.Commit(key(), new Head(version, deferred)), 1);
      deferred = null;
    } else {
      fail("another node has opened it");
    }
  }

  private void onStored(Bytes state) {
    isOpen = !holdsNotes || state.length() > 0;
    if (isLoaded) {
      owner.onCommitted();
    } else {
      isLoaded = true;
      owner.onOpened(state);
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
