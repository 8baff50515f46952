package dev.troupe.tidewire.chat.room;

import static dev.troupe.tidewire.chat.ChatTiming.LONGEST_CHECK;
import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.troupe.node.Node;
import dev.troupe.process.Script;
import dev.troupe.tidewire.chat.Hooks;
import dev.troupe.tidewire.chat.Post;
import dev.troupe.tidewire.chat.Ruling;
import dev.troupe.topics.Key;
import java.util.LinkedHashMap;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Asks the hooks about the posts of this node's rooms, once for each key. Thread-safe.
 *
 * <p>Invariant: a ruling is used only for the very text and data that were checked, so a key that
 * has passed once lets nothing else through.
 */
public final class Moderator {
  /** From the start of its check. By then a client has given up its retries. */
  private static final long RULING_KEPT = LONGEST_CHECK.plusMinutes(1).toNanos();

  /** For the posts that wait, and as much for those whose rulings are kept. */
  private static final int MOST_BYTES =
      (int) Math.min(Runtime.getRuntime().maxMemory() / 32, 128 << 20);

  /** The objects around a post, with the stack of a check that blocks. */
  private static final int OVERHEAD_BYTES = 1024;

  private record Subject(String room, Key key) {}

  private record Check(Post post, long began, CompletableFuture<Ruling> ruling) {
    boolean isOf(Post other) {
      return post.text().equals(other.text()) && Objects.equals(post.data(), other.data());
    }
  }

  private final Node node;
  private final Hooks hooks;
  private final boolean mayBlock;
  private final boolean mayBlockOnSignals;
  private final boolean isOn;
  private final FairShares waitingBytes = new FairShares(MOST_BYTES);

  /** A call that hangs outlasts its post. */
  private final FairShares blocked = new FairShares(MOST_BYTES / OVERHEAD_BYTES);

  /** Oldest first. It guards {@link #keptBytes} too. */
  private final SequencedMap<Subject, Check> kept = new LinkedHashMap<>();

  private int keptBytes;

  public Moderator(Node node, Hooks hooks) {
    this.node = node;
    this.hooks = hooks;
    mayBlock = Verdicts.overrides(hooks, "mayPost", String.class, Post.class);
    mayBlockOnSignals =
        mayBlock
            || Verdicts.overrides(hooks, "maySignal", String.class, String.class, String.class);
    isOn = mayBlock || Verdicts.overrides(hooks, "checkPost", String.class, Post.class);
  }

  /** If not, every post is allowed, and a room need not ask. */
  public boolean isOn() {
    return isOn;
  }

  /** Whether there is room for this post to wait, until {@link #onLeft}. */
  boolean letsWait(Post post) {
    return waitingBytes.tryTake(post.author(), weightOf(post));
  }

  void onLeft(Post post) {
    waitingBytes.release(post.author(), weightOf(post));
  }

  /** Calls for one key that overlap may each ask. Those of a room never do. */
  CompletableFuture<Ruling> check(String room, Post post, @Nullable Key key) {
    if (key == null) {
      return ask(room, post);
    }
    var subject = new Subject(room, key);
    long now = node.nanoTime();
    synchronized (kept) {
      dropOld(now);
      if (kept.get(subject) instanceof Check earlier
          && earlier.isOf(post)
          && !earlier.ruling().isCompletedExceptionally()) {
        return earlier.ruling();
      }
    }
    var check = new Check(post, now, ask(room, post));
    synchronized (kept) {
      drop(subject);
      kept.put(subject, check);
      keptBytes += weightOf(post);
    }
    return check.ruling();
  }

  /** Whether a signal is allowed. It fails if the hooks do, or take too long. */
  public CompletableFuture<Boolean> checkSignal(String user, String room, String data) {
    CompletableFuture<Boolean> first =
        mayBlockOnSignals
            ? askInAProcess(user, () -> hooks.maySignal(user, room, data))
            : completedFuture(true);
    return Verdicts.inTime(
        () ->
            first.thenCompose(
                isAllowed ->
                    isAllowed ? hooks.checkSignal(user, room, data) : completedFuture(false)));
  }

  /** The room itself knows a retry from now on. */
  void onPublished(String room, Key key) {
    synchronized (kept) {
      drop(new Subject(room, key));
    }
  }

  private void dropOld(long now) {
    while (!kept.isEmpty()
        && (keptBytes > MOST_BYTES || now - kept.firstEntry().getValue().began() > RULING_KEPT)) {
      drop(kept.firstEntry().getKey());
    }
  }

  private void drop(Subject subject) {
    if (kept.remove(subject) instanceof Check check) {
      keptBytes -= weightOf(check.post());
    }
  }

  private CompletableFuture<Ruling> ask(String room, Post post) {
    CompletableFuture<Boolean> first =
        mayBlock
            ? askInAProcess(post.author(), () -> hooks.mayPost(room, post))
            : completedFuture(true);
    return Verdicts.of(
            () ->
                first.thenCompose(
                    isAllowed ->
                        isAllowed ? hooks.checkPost(room, post) : completedFuture(Ruling.REFUSED)))
        .orTimeout(LONGEST_CHECK.toMillis(), TimeUnit.MILLISECONDS);
  }

  private CompletableFuture<Boolean> askInAProcess(String author, Supplier<Boolean> hook) {
    if (!blocked.tryTake(author, 1)) {
      return CompletableFuture.failedFuture(
          new RejectedExecutionException("Too many calls of mayPost have not returned"));
    }
    var answer = new CompletableFuture<Boolean>();
    var _ = answer.whenComplete((_, _) -> blocked.release(author, 1));
    node.spawn(Script.of(_ -> answer.completeAsync(hook, Runnable::run)));
    return answer;
  }

  private static int weightOf(Post post) {
    return OVERHEAD_BYTES + Character.BYTES * post.length();
  }
}
