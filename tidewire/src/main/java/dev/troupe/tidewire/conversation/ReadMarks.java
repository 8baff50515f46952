package dev.troupe.tidewire.conversation;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.troupe.log.RecordRead;
import dev.troupe.log.RecordStore;
import dev.troupe.node.Node;
import dev.troupe.process.Pid;
import dev.troupe.tidewire.membership.SharedReads;
import dev.troupe.topics.Position;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * How far each user has read in each of its rooms: one record for each user, which any node writes.
 * Thread-safe.
 */
public final class ReadMarks {
  /** Hears of marks that are on disk. It must not block. */
  public interface Listener {
    /**
     * It may hear of a mark twice.
     *
     * @param origin the session that has made them all, if one has
     */
    void onMarked(String user, Map<String, Position> marks, @Nullable Pid<?> origin);
  }

  /** The messages that cross nodes, for the node to register. */
  public static final List<Class<?>> MESSAGES = List.of(MarkLog.Request.class);

  /** A read that meets a write waits for it, since to settle the record would undo its promise. */
  private static final int READS_BEFORE_SETTLING = 4;

  private static final Executor AFTER_A_WRITE =
      CompletableFuture.delayedExecutor(15, TimeUnit.MILLISECONDS);

  private final RecordStore<Marks> records;
  private final MarkWriter writer;
  private final @Nullable MarkLog log;
  private final SharedReads<Marks> confirmed = new SharedReads<>(this::readAll);

  /**
   * {@code roomsOf} must have every join that was done before it is called. Only if it {@code
   * mayLog} does it declare a durable kind of topic, for more marks than records can take.
   */
  public ReadMarks(
      Node node,
      Function<String, CompletableFuture<Set<String>>> roomsOf,
      Listener listener,
      boolean mayLog) {
    records = node.recordStore("marks", Marks.class, Marks.NONE);
    writer = new MarkWriter(node, records, roomsOf, listener);
    log = mayLog ? new MarkLog(node, writer) : null;
  }

  /** By room, the further of two marks. */
  public static Map<String, Position> furthest(
      Map<String, Position> some, Map<String, Position> others) {
    return new Marks(some).with(others).byRoom();
  }

  /**
   * Raises a mark, unless it is further already.
   *
   * @return completes once it is on disk. It fails within 10 s, and may take effect all the same
   */
  public CompletableFuture<Void> mark(
      String user, String room, Position position, @Nullable Pid<?> origin) {
    return log != null && writer.isBehind()
        ? log.add(user, room, position)
        : writer.add(user, room, position, origin);
  }

  /**
   * By room. It has each mark that was done before this call, and most that this node has taken.
   */
  public CompletableFuture<Map<String, Position>> of(String user) {
    return confirmed.of(user).thenApply(Marks::byRoom);
  }

  /** A user may have thousands of marks, and as many others may ask for them at once. */
  private CompletableFuture<Marks> readAll(String user) {
    Map<String, Position> unwritten = writer.unwrittenOf(user);
    return loggedOf(user)
        .thenCompose(
            logged ->
                read(user, READS_BEFORE_SETTLING)
                    .thenApply(marks -> marks.with(logged.byRoom()).with(unwritten)));
  }

  /** The user's marks that this node has yet to write. */
  public Map<String, Position> unwrittenHere(String user) {
    return writer.unwrittenOf(user);
  }

  private CompletableFuture<Marks> loggedOf(String user) {
    if (!(log instanceof MarkLog kept)) {
      return completedFuture(Marks.NONE);
    }
    return kept.isReadable()
        ? kept.unwrittenOf(user)
        : records.read(user).thenCompose(_ -> kept.unwrittenOf(user)); // That waits for the logs.
  }

  /**
   * Gives what drops a user's marks, unless more have been written by then. It fails while some are
   * still on their way to its record.
   */
  public CompletableFuture<Supplier<CompletableFuture<?>>> prepareToForget(String user) {
    return loggedOf(user)
        .thenCompose(
            logged ->
                logged.byRoom().isEmpty()
                    ? records.promise(user)
                    : CompletableFuture.failedFuture(
                        new TimeoutException("Marks are being written")))
        .thenApply(promise -> promise::delete);
  }

  private CompletableFuture<Marks> read(String user, int readsLeft) {
    return records
        .read(user)
        .thenCompose(
            found -> {
              if (found instanceof RecordRead.Settled<Marks> settled) {
                return completedFuture(settled.value());
              }
              return completedFuture(readsLeft - 1)
                  .thenComposeAsync(
                      left -> left > 0 ? read(user, left) : settle(user), AFTER_A_WRITE);
            });
  }

  /** A mark was true when it was made, so one of a write that has failed may be shown too. */
  private CompletableFuture<Marks> settle(String user) {
    return records
        .promise(user)
        .thenCompose(promise -> promise.commit(promise.value()).handle((_, _) -> promise.value()));
  }
}
