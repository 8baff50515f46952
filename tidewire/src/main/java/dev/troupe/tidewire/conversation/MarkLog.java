package dev.troupe.tidewire.conversation;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.troupe.names.KeepAliveOptions;
import dev.troupe.node.Node;
import dev.troupe.process.Behavior;
import dev.troupe.process.Context;
import dev.troupe.process.Pid;
import dev.troupe.process.TypeName;
import dev.troupe.topics.Durability;
import dev.troupe.topics.EntityTopics;
import dev.troupe.topics.Event;
import dev.troupe.topics.Exporter;
import dev.troupe.topics.Numbering;
import dev.troupe.topics.Position;
import dev.troupe.topics.Publisher;
import dev.troupe.topics.Receipt;
import dev.troupe.topics.Ticket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeoutException;
import java.util.stream.IntStream;

/**
 * Takes the marks that a node's {@link MarkWriter} is too far behind for. Those of each share of
 * the users go to a durable topic, many in one message. Its owner's writer takes them from the
 * export, and brings them into the users' records at its own pace. Thread-safe.
 *
 * <p>Invariant: a message is not safe, and so is kept and exported again, until all its marks are
 * in their records. So a confirmed mark is in its record, or with the writer of its topic's owner.
 * A backup may have the record from before that move and the topic from after, so it waits.
 */
final class MarkLog implements Exporter<MarkLog.Logged> {
  private static final int SHARES = 64;
  private static final int MARKS_A_MESSAGE = 2048;
  private static final Duration BETWEEN_MESSAGES = Duration.ofMillis(500);
  private static final Duration TO_ASK = Duration.ofSeconds(8);
  private static final Duration TO_WRITE_ALL = Duration.ofMinutes(15);

  /** Until their messages have expired, every read of a share's marks asks its keeper. */
  private static final Duration KEPT = Duration.ofSeconds(10);

  @TypeName("tidewire.LoggedMark")
  record Mark(String user, String room, Position position) {}

  @TypeName("tidewire.LoggedMarks")
  record Logged(List<Mark> marks) {}

  /** For a topic's entity. */
  sealed interface Request {}

  record Append(Logged marks, Ticket ticket) implements Request {}

  /** If it {@code awaitsAll}, it is answered once all users' marks so far are in their records. */
  record Unwritten(String user, Pid<Marks> reply, boolean awaitsAll) implements Request {}

  private record Flush() {}

  /** A message that is being filled. */
  private record Draft(List<Mark> marks, CompletableFuture<Void> stored) {}

  /** The writer has a topic's marks through this offset, and more once {@code next} completes. */
  private record Progress(long offset, CompletableFuture<Void> next) {}

  private final MarkWriter writer;
  private final EntityTopics<Request, Logged> topics;
  private final Pid<Flush> flusher;
  private final Map<String, Progress> taken = new ConcurrentHashMap<>();

  /** By topic. It guards {@link #isFlushDue} too. */
  private final Map<String, Draft> drafts = new HashMap<>();

  private boolean isFlushDue;

  /** The export sets it before it tells of its progress. */
  private volatile CompletableFuture<?> allWritten = completedFuture(null);

  MarkLog(Node node, MarkWriter writer) {
    this.writer = writer;
    topics =
        node.durableTopics(
            "mark-log",
            Logged.class,
            Keeper::new,
            KeepAliveOptions.DEFAULT.withIdleTimeout(Duration.ofMinutes(1)).withStartOnDemand(),
            Durability.DEFAULT.withAge(KEPT).withNumbering(Numbering.FROM_TIME_OF_DAY));
    flusher = node.spawn((self, _) -> flush(self));
    topics.export(this);
    node.beforeBackup(this::whenAllAreWritten);
  }

  /** It completes once the mark is on disk, or fails within 4 s. */
  CompletableFuture<Void> add(String user, String room, Position position) {
    String share = shareOf(user);
    Draft draft;
    boolean isFull;
    boolean wakes;
    synchronized (drafts) {
      draft =
          drafts.computeIfAbsent(
              share, _ -> new Draft(new ArrayList<>(), new CompletableFuture<>()));
      draft.marks().add(new Mark(user, room, position));
      isFull = draft.marks().size() == MARKS_A_MESSAGE && drafts.remove(share, draft);
      wakes = !isFlushDue;
      isFlushDue = true;
    }
    if (isFull) {
      send(share, draft);
    }
    if (wakes) {
      flusher.send(new Flush());
    }
    return draft.stored();
  }

  /** If not, a topic's disks cannot be asked yet, as in a cluster's first moments. */
  boolean isReadable() {
    return topics.shards() > 0;
  }

  /** The user's confirmed marks that its record may lack. Read that only afterwards. */
  CompletableFuture<Marks> unwrittenOf(String user) {
    return askIfAnyIsKept(shareOf(user), user, false);
  }

  @Override
  public void export(List<Event<Logged>> events) {
    var marks = new ArrayList<Mark>();
    var offsets = new HashMap<String, Long>();
    for (Event<Logged> event : events) {
      if (event instanceof Event.Published<Logged> logged) {
        marks.addAll(logged.message().marks());
        offsets.put(logged.topic(), logged.position().offset());
      }
    }
    allWritten = writer.addLogged(marks);
    offsets.forEach(
        (share, offset) -> {
          if (taken.put(share, new Progress(offset, new CompletableFuture<>()))
              instanceof Progress before) {
            before.next().complete(null);
          }
        });
  }

  @Override
  public void exportAgain(List<Event<Logged>> events) {
    // The writer has had them all.
  }

  @Override
  public CompletableFuture<?> whenSafe(String share) {
    return allWritten;
  }

  private CompletableFuture<Void> whenAllAreWritten() {
    return CompletableFuture.allOf(
        IntStream.range(0, isReadable() ? SHARES : 0)
            .mapToObj(share -> askIfAnyIsKept(Integer.toString(share), "", true))
            .toArray(CompletableFuture<?>[]::new));
  }

  /** It asks the disks first, since a topic may have unwritten marks and no owner. */
  private CompletableFuture<Marks> askIfAnyIsKept(String share, String user, boolean awaitsAll) {
    var topic = topics.get(share);
    return topic
        .scan(0, 1)
        .thenCompose(
            kept ->
                kept.messages().isEmpty()
                    ? completedFuture(Marks.NONE)
                    : topic
                        .entity()
                        .ask(
                            reply -> new Unwritten(user, reply, awaitsAll),
                            awaitsAll ? TO_WRITE_ALL : TO_ASK));
  }

  private static String shareOf(String user) {
    return Integer.toString(Math.floorMod(user.hashCode(), SHARES));
  }

  private void flush(Context<Flush> self) {
    Map<String, Draft> due;
    synchronized (drafts) {
      due = Map.copyOf(drafts);
      drafts.clear();
      isFlushDue = !due.isEmpty();
    }
    due.forEach(this::send);
    if (!due.isEmpty()) {
      self.sendAfter(BETWEEN_MESSAGES, new Flush());
    }
  }

  private void send(String share, Draft draft) {
    var marks = new Logged(List.copyOf(draft.marks()));
    var _ =
        topics
            .get(share)
            .submit(null, ticket -> new Append(marks, ticket))
            .thenAccept(
                receipt -> {
                  if (receipt instanceof Receipt.Accepted) {
                    draft.stored().complete(null);
                  } else {
                    draft.stored().completeExceptionally(new TimeoutException(receipt.toString()));
                  }
                });
  }

  private CompletableFuture<Void> whenTaken(String share, long offset) {
    Progress now = taken.computeIfAbsent(share, _ -> new Progress(0, new CompletableFuture<>()));
    return now.offset() >= offset
        ? completedFuture(null)
        : now.next().thenCompose(_ -> whenTaken(share, offset));
  }

  private final class Keeper implements Behavior<Request> {
    private final Publisher<Logged> topic;

    /** The offset of the last message of this run, or 0. */
    private long last;

    Keeper(Publisher<Logged> topic) {
      this.topic = topic;
    }

    @Override
    public void onMessage(Context<Request> self, Request request) {
      switch (request) {
        case Append(var marks, var ticket) -> {
          if (topic.publish(marks, ticket) instanceof Receipt.Accepted accepted) {
            last = accepted.position().offset();
          }
        }
        case Unwritten(var user, var reply, boolean awaitsAll) -> {
          // The export passes over what is safe, so only a new message shows that it has caught up.
          last = last != 0 ? last : topic.publish(new Logged(List.of())).offset();
          self.onComplete(
              whenTaken(topic.id(), last),
              _ -> {
                if (awaitsAll) { // It is no callback, since a move would wait for that.
                  var _ = allWritten.thenRun(() -> reply.send(Marks.NONE));
                } else {
                  reply.send(Marks.NONE.with(writer.unwrittenOf(user)));
                }
              });
        }
      }
    }
  }
}
