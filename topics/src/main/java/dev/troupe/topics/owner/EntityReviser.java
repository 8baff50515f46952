package dev.troupe.topics.owner;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.troupe.cluster.codec.Codec;
import dev.troupe.cluster.codec.DecodeException;
import dev.troupe.log.runtime.Tip;
import dev.troupe.log.wire.Amendment;
import dev.troupe.log.wire.KeptLimits;
import dev.troupe.process.Bytes;
import dev.troupe.process.Context;
import dev.troupe.process.InvalidMessageException;
import dev.troupe.process.message.Messages;
import dev.troupe.topics.Key;
import dev.troupe.topics.Position;
import dev.troupe.topics.Receipt;
import dev.troupe.topics.Reviser;
import dev.troupe.topics.Revision;
import dev.troupe.topics.Revision.Replaced;
import dev.troupe.topics.Revision.Replacement;
import dev.troupe.topics.Revision.Withdrawal;
import dev.troupe.topics.Ticket;
import dev.troupe.topics.TopicLimits;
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
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What one run of an entity revises its topic with.
 *
 * <p>Invariant: a message's text is only in its own place and in the notice that its {@link
 * Replaced} names. So each request reads its messages only once all earlier notices are on disk,
 * and empties that notice. A clearing reads nothing and overtakes them, so they ignore what it
 * took.
 */
final class EntityReviser<E> implements Reviser<E> {
  /** Each takes a read and two commits, and a ticket is good for 3 s. */
  private static final int MOST_WAITING = 200;

  private static final String WOULD_ERASE =
      "the message has parts that only another version knows, and this would erase them";
  private static final String TOO_LARGE =
      "too large, together with the messages that were stored in one write with it";

  /** {@code read} takes the topic's head, and gives what is then done in the entity. */
  private record Request(Ticket ticket, Function<Position, CompletableFuture<Runnable>> read) {}

  /** A message that is replaced, with its new form. */
  private record Edit(StoredEntry original, Bytes message) {}

  private final Context<?> self;
  private final EntityPublisher<E> publisher;
  private final DurableLog log;
  private final Codec codec;
  private final E placeholder;
  private final Bytes encodedPlaceholder;
  private final long mostBlockBytes;
  private final Queue<Request> waiting = new ArrayDeque<>(1);

  /** The offset of the last clearing of this run. */
  private long cleared;

  EntityReviser(
      Context<?> self,
      EntityPublisher<E> publisher,
      DurableLog log,
      Codec codec,
      E placeholder,
      long mostBlockBytes) {
    this.self = self;
    this.publisher = publisher;
    this.log = log;
    this.codec = codec;
    this.placeholder = placeholder;
    this.mostBlockBytes = mostBlockBytes;
    encodedPlaceholder = encoded(placeholder);
  }

  @Override
  public void replace(long offset, E message, Ticket ticket) {
    replaceIf(offset, _ -> true, message, ticket);
  }

  @Override
  public void replaceIfUnchanged(long offset, long form, E message, Ticket ticket) {
    replaceIf(offset, it -> it.form() == form, message, ticket);
  }

  private void replaceIf(long offset, Predicate<StoredEntry> isMeant, E message, Ticket ticket) {
    var next = new Frame.Verbatim(Messages.frozen(message), encoded(message));
    add(
        ticket,
        head -> read(offset, head, log.held().tip()),
        (_, found) ->
            standing(found.stream().toList()).stream()
                .filter(StoredEntry::isMessage)
                .findAny()
                .ifPresentOrElse(
                    original -> {
                      if (isMeant.test(original)) {
                        replace(original, next, ticket);
                      } else {
                        publisher.reject(ticket, CHANGED.why());
                      }
                    },
                    () -> publisher.reject(ticket, GONE.why())));
  }

  private void replace(StoredEntry original, Frame.Verbatim next, Ticket ticket) {
    Bytes whole;
    try {
      whole = codec.withUnknownPartsOf(List.of(original.message()), next.encoded());
    } catch (DecodeException _) {
      publisher.reject(ticket, WOULD_ERASE);
      return;
    }
    long growth = whole.length() - original.message().length();
    if (growth > 0 && original.blockBytes() + growth > mostBlockBytes) {
      publisher.reject(ticket, TOO_LARGE);
      return;
    }
    var notice = new Change(new Replacement(original.offset()), new Edit(original, whole));
    notice.emptyNoticeOf(original);
    try {
      publish(notice, new Frame.Verbatim(next.message(), whole), ticket);
    } catch (InvalidMessageException _) { // With its key, or with the fields that it has kept.
      publisher.reject(ticket, TOO_LARGE);
    }
  }

  @Override
  public void withdraw(Collection<Long> offsets, Ticket ticket) {
    if (offsets.size() > MAX_WITHDRAWN) {
      throw new IllegalArgumentException(
          "Withdraw %d messages at a time at most, not %d"
              .formatted(MAX_WITHDRAWN, offsets.size()));
    }
    List<Long> asked = List.copyOf(offsets);
    add(
        ticket,
        head -> readWithOriginals(asked, head),
        (_, found) -> withdrawAll(standing(found), ticket));
  }

  private void withdrawAll(List<StoredEntry> found, Ticket ticket) {
    if (found.isEmpty()) {
      publisher.reject(ticket, GONE.why());
      return;
    }
    var notice = new Change(new Withdrawal(List.copyOf(subjectsOf(found))), null);
    for (StoredEntry each : found) {
      long of = each.subject().orElseThrow();
      notice.empty(each.offset(), each.front().millis(), of);
      notice.emptyNoticeOf(each);
    }
    publish(notice, placeholder, ticket);
  }

  @Override
  public void clear(Ticket ticket) {
    if (publish(new Change(new Revision.Clearing(), null), placeholder, ticket)
        instanceof Receipt.Accepted accepted) {
      cleared = Math.max(cleared, accepted.position().offset());
    }
  }

  @Override
  public void keep(TopicLimits limits, Ticket ticket) {
    long millis = limits.age() == null ? 0 : limits.age().toMillis();
    long bytes = limits.bytes() == null ? 0 : Math.min(limits.bytes(), KeptLimits.UNLIMITED);
    add(ticket, _ -> log.keep(millis, bytes), (head, _) -> publisher.accept(ticket, head));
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

  private Receipt publish(Change notice, Object message, Ticket ticket) {
    return publisher.publishFrame(new Frame(ticket.key(), notice, message, codec, true), ticket);
  }

  /** The messages and replacements among them that no clearing has taken meanwhile. */
  private List<StoredEntry> standing(List<StoredEntry> found) {
    return found.stream().filter(it -> it.hasText() && it.offset() > cleared).toList();
  }

  private static TreeSet<Long> subjectsOf(List<StoredEntry> found) {
    var all = new TreeSet<Long>();
    found.forEach(it -> it.subject().ifPresent(all::add));
    return all;
  }

  /** What is at these offsets, and the messages of those that are or were replacements. */
  private CompletableFuture<List<StoredEntry>> readWithOriginals(
      List<Long> offsets, Position head) {
    return readAll(offsets, head)
        .thenCompose(
            found -> {
              TreeSet<Long> others = subjectsOf(found);
              offsets.forEach(others::remove);
              return readAll(others, head)
                  .thenApply(more -> Stream.concat(found.stream(), more.stream()).toList());
            });
  }

  private CompletableFuture<Optional<StoredEntry>> read(long offset, Position head, Tip tip) {
    return offset < 1 || offset > head.offset()
        ? completedFuture(Optional.empty())
        : log.entryAt(offset, tip);
  }

  /** For a withdrawal, which takes expired messages too, and needs none of their texts. */
  private CompletableFuture<List<StoredEntry>> readAll(Collection<Long> offsets, Position head) {
    Tip tip = log.held().tip().revealing();
    var reads =
        offsets.stream()
            .map(
                offset ->
                    read(offset, head, tip).thenApply(it -> it.map(StoredEntry::withoutMessage)))
            .toList();
    return CompletableFuture.allOf(reads.toArray(CompletableFuture[]::new))
        .thenApply(_ -> reads.stream().flatMap(it -> it.resultNow().stream()).toList());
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

    /** {@code of} is the offset of the message that it is or replaces. */
    void empty(long offset, long millis, long of) {
      emptied.put(offset, emptyPlace(of == offset ? null : StoredEntry.naming(of), millis));
    }

    private Bytes emptyPlace(@Nullable Key key, long millis) {
      return TopicEntry.encode(key, millis, Withdrawal.NONE, encodedPlaceholder, codec);
    }

    void emptyNoticeOf(StoredEntry message) {
      if (message.front().revision() instanceof Replaced(long by, long millis)) {
        empty(by, millis, message.offset());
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
        all.put(Amendment.ITSELF, emptyPlace(StoredEntry.naming(original.offset()), millis));
        all.put(
            original.offset(),
            TopicEntry.encode(
                original.front().key(),
                original.front().millis(),
                new Replaced(offset, millis),
                message,
                codec));
      }
      return all;
    }
  }
}
