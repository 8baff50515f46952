package dev.troupe.topics.owner;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.troupe.cluster.codec.Codec;
import dev.troupe.log.runtime.HeldLog;
import dev.troupe.log.wire.KeptLimits;
import dev.troupe.process.Bytes;
import dev.troupe.process.Context;
import dev.troupe.topics.Event.Published;
import dev.troupe.topics.Position;
import dev.troupe.topics.Reviser;
import dev.troupe.topics.Revision;
import dev.troupe.topics.Revision.Replaced;
import dev.troupe.topics.Revision.Replacement;
import dev.troupe.topics.Revision.Withdrawal;
import dev.troupe.topics.Ticket;
import dev.troupe.topics.TopicLimits;
import dev.troupe.topics.TopicUnavailableException;
import dev.troupe.topics.wire.Frame;
import dev.troupe.topics.wire.TopicEntry;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Queue;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * What one run of an entity revises its topic with.
 *
 * <p>Invariant: a message's text is only in its own place and in the notice that its {@link
 * Replaced} names. So each request reads its messages only once all earlier notices are on disk,
 * and empties that notice.
 */
final class EntityReviser<E> implements Reviser<E> {
  /** Each takes a read and two commits, and a ticket is good for 3 s. */
  private static final int MOST_WAITING = 200;

  /** {@code read} takes the topic's head, and gives what is then done in the entity. */
  private record Request(Ticket ticket, Function<Position, CompletableFuture<Runnable>> read) {}

  /** A message that is replaced, with its new form. */
  private record Edit(Published<Object> original, Bytes message) {}

  private final Context<?> self;
  private final EntityPublisher<E> publisher;
  private final OwnedTopic topic;
  private final HeldLog held;
  private final Codec codec;
  private final E placeholder;
  private final Bytes encodedPlaceholder;
  private final Queue<Request> waiting = new ArrayDeque<>(1);

  EntityReviser(
      Context<?> self,
      EntityPublisher<E> publisher,
      OwnedTopic topic,
      HeldLog held,
      Codec codec,
      E placeholder) {
    this.self = self;
    this.publisher = publisher;
    this.topic = topic;
    this.held = held;
    this.codec = codec;
    this.placeholder = placeholder;
    encodedPlaceholder = encoded(placeholder);
  }

  @Override
  public void replace(long offset, E message, Ticket ticket) {
    Bytes encoded = encoded(message);
    add(
        ticket,
        head -> read(offset, head),
        (_, found) -> {
          if (found.orElse(null) instanceof Published<Object> original && !original.isNotice()) {
            var notice = new Change(new Replacement(offset), new Edit(original, encoded));
            notice.emptyNoticeOf(original);
            publish(notice, message, ticket);
          } else {
            publisher.reject(ticket, GONE.why());
          }
        });
  }

  @Override
  public void withdraw(Collection<Long> offsets, Ticket ticket) {
    if (offsets.size() > MAX_WITHDRAWN) {
      throw new IllegalArgumentException(
          "Withdraw %d messages at a time at most, not %d"
              .formatted(MAX_WITHDRAWN, offsets.size()));
    }
    List<Long> asked = List.copyOf(offsets);
    add(ticket, head -> readWithOriginals(asked, head), (_, found) -> withdrawAll(found, ticket));
  }

  private void withdrawAll(List<Published<Object>> found, Ticket ticket) {
    var gone = new TreeSet<Long>();
    found.forEach(
        it ->
            gone.add(it.revision() instanceof Replacement(long of) ? of : it.position().offset()));
    if (gone.isEmpty()) {
      publisher.reject(ticket, GONE.why());
      return;
    }
    var notice = new Change(new Withdrawal(List.copyOf(gone)), null);
    for (Published<Object> each : found) {
      notice.empty(each.position().offset(), each.timeMillis());
      notice.emptyNoticeOf(each);
    }
    publish(notice, placeholder, ticket);
  }

  @Override
  public void clear(Ticket ticket) {
    add(
        ticket,
        CompletableFuture::completedFuture,
        (_, _) -> publish(new Change(new Revision.Clearing(), null), placeholder, ticket));
  }

  @Override
  public void keep(TopicLimits limits, Ticket ticket) {
    long millis = limits.age() == null ? 0 : limits.age().toMillis();
    long bytes = limits.bytes() == null ? 0 : Math.min(limits.bytes(), KeptLimits.UNLIMITED);
    add(ticket, _ -> held.keep(millis, bytes), (head, _) -> publisher.accept(ticket, head));
  }

  private <T> void add(
      Ticket ticket, Function<Position, CompletableFuture<T>> read, BiConsumer<Position, T> then) {
    if (waiting.size() >= MOST_WAITING) {
      publisher.turnAway(ticket);
      return;
    }
    waiting.add(
        new Request(ticket, head -> read.apply(head).thenApply(it -> () -> then.accept(head, it))));
    if (waiting.size() == 1) {
      begin(waiting.element());
    }
  }

  private void begin(Request request) {
    await(publisher.whenDurable(), head -> await(request.read().apply(head), this::end));
  }

  /** Nothing has been done if it fails, so its sender may try again. */
  private <T> void await(CompletableFuture<T> step, Consumer<T> then) {
    self.onComplete(
        step, then::accept, _ -> end(() -> publisher.turnAway(waiting.element().ticket())));
  }

  private void end(Runnable answer) {
    answer.run();
    waiting.remove();
    if (waiting.peek() instanceof Request next) {
      begin(next);
    }
  }

  private void publish(Change notice, E message, Ticket ticket) {
    var _ = publisher.publishFrame(new Frame(ticket.key(), notice, message, codec, true), ticket);
  }

  /** The messages and replacements at these offsets, and the messages of those replacements. */
  private CompletableFuture<List<Published<Object>>> readWithOriginals(
      List<Long> offsets, Position head) {
    return readAll(offsets, head)
        .thenCompose(
            found -> {
              var all = new TreeSet<>(offsets);
              for (Published<Object> each : found) {
                if (each.revision() instanceof Replacement(long of)) {
                  all.add(of);
                }
              }
              return all.size() > offsets.size() ? readAll(all, head) : completedFuture(found);
            });
  }

  private CompletableFuture<List<Published<Object>>> readAll(
      Collection<Long> offsets, Position head) {
    var reads = offsets.stream().map(offset -> read(offset, head)).toList();
    return CompletableFuture.allOf(reads.toArray(CompletableFuture[]::new))
        .thenApply(
            _ ->
                reads.stream()
                    .flatMap(it -> it.resultNow().stream())
                    .filter(it -> !it.isNotice() || it.revision() instanceof Replacement)
                    .toList());
  }

  private CompletableFuture<Optional<Published<Object>>> read(long offset, Position head) {
    if (offset < 1 || offset > head.offset()) {
      return completedFuture(Optional.empty());
    }
    return topic
        .read(offset - 1, offset, 1)
        .thenApply(
            slice ->
                slice.messages().stream()
                    .findFirst()
                    .filter(_ -> slice.after() == offset - 1)
                    .map(entry -> open(new Position(head.epoch(), offset), entry)));
  }

  private Published<Object> open(Position position, Bytes entry) {
    if (new TopicEntry(position, entry.toArray()).open(topic.id(), Object.class, codec)
        instanceof Published<Object> published) {
      return published;
    }
    throw new TopicUnavailableException("This node cannot decode the message at " + position);
  }

  private Bytes encoded(E message) {
    return new Frame(null, message, codec, true).encodedMessage();
  }

  private final class Change implements Frame.Notice {
    private final Revision revision;
    private final @Nullable Edit edit;
    private final NavigableMap<Long, Bytes> emptied = new TreeMap<>();

    Change(Revision revision, @Nullable Edit edit) {
      this.revision = revision;
      this.edit = edit;
    }

    void empty(long offset, long millis) {
      emptied.put(
          offset, TopicEntry.encode(null, millis, Withdrawal.NONE, encodedPlaceholder, codec));
    }

    void emptyNoticeOf(Published<Object> message) {
      if (message.revision() instanceof Replaced(long by, long millis)) {
        empty(by, millis);
      }
    }

    @Override
    public Revision revision() {
      return revision;
    }

    @Override
    public NavigableMap<Long, Bytes> replacements(long offset, long millis) {
      var all = new TreeMap<>(emptied);
      if (edit instanceof Edit(var original, var message)) {
        all.put(
            original.position().offset(),
            TopicEntry.encode(
                original.key(),
                original.timeMillis(),
                new Replaced(offset, millis),
                message,
                codec));
      }
      return all;
    }
  }
}
