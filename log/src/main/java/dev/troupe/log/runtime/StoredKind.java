package dev.troupe.log.runtime;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.troupe.cluster.codec.Codec;
import dev.troupe.cluster.codec.DecodeException;
import dev.troupe.cluster.view.Shards;
import dev.troupe.log.blocks.Reads;
import dev.troupe.log.wire.Head;
import dev.troupe.log.wire.LogQuestion;
import dev.troupe.log.wire.SeatEntry;
import dev.troupe.log.wire.Version;
import dev.troupe.names.resource.NameRules;
import dev.troupe.process.Bytes;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What the logs have stored of one kind, for an operator. Nothing here starts a process, and only
 * {@link #replace} writes. Thread-safe.
 */
public final class StoredKind {
  /** A page of a kind with few ids would otherwise go through all shards. */
  private static final long LONGEST_PAGE = Duration.ofSeconds(2).toNanos();

  /**
   * After each question it rests for so many times as long, which leaves the stores to the posts.
   */
  private static final int RESTS = 4;

  /** What a kind's logs hold. */
  public enum Sort {
    ENTITIES,
    RECORDS,
    TOPICS
  }

  /** A list goes on behind this id of a shard, or with that shard's first if the id is empty. */
  public record Place(int shard, String id) {
    public static final Place START = new Place(0, "");

    /** The way back from {@link #toString}. */
    public static Place parse(String text) {
      String[] parts = text.split(":", 2);
      if (parts.length < 2 || !parts[0].matches("[0-9]{1,6}")) {
        throw new IllegalArgumentException("'" + text + "' is not where a list has ended");
      }
      return new Place(Integer.parseInt(parts[0]), parts[1]);
    }

    @Override
    public String toString() {
      return shard + ":" + id;
    }
  }

  /** Some ids. There are more unless {@code next} is null, even if these are none. */
  public record Page(List<String> ids, @Nullable Place next) {}

  /**
   * One id's saved state, which is empty if it has none.
   *
   * @param isSettled if not, it may be from a save that is under way or has failed
   */
  public record Value(Bytes state, int reminders, boolean isSettled) {}

  private final LogContext logContext;
  private final String kind;
  private final Sort sort;
  private final Class<?> type;
  private final Codec codec;
  private final int mostBytes;

  StoredKind(
      LogContext logContext, String kind, Sort sort, Class<?> type, Codec codec, int mostBytes) {
    this.logContext = logContext;
    this.kind = kind;
    this.sort = sort;
    this.type = type;
    this.codec = codec;
    this.mostBytes = mostBytes;
  }

  public String kind() {
    return kind;
  }

  public Sort sort() {
    return sort;
  }

  /** That of its saved states. */
  public Class<?> type() {
    return type;
  }

  public Codec codec() {
    return codec;
  }

  /** Where a list goes on behind this id. */
  public Place placeOf(String id) {
    return new Place(Shards.of(nameOf(id), Math.max(1, logContext.protocol.shards())), id);
  }

  /**
   * The next ids that have a saved state or a topic's log. A whole list has each id that had one
   * throughout, once. This blocks, and has one question open at a time.
   *
   * @throws CompletionException if the disks are out of reach, or this node has no view yet
   */
  public Page page(Place after, int limit) {
    if (logContext.protocol.shards() == 0) {
      throw new CompletionException(new TimeoutException("The logs are not in use yet"));
    }
    long began = System.nanoTime();
    var ids = new ArrayList<String>();
    Place place = after;
    while (place.shard() < logContext.protocol.shards()) {
      if (ids.size() >= limit || System.nanoTime() - began >= LONGEST_PAGE) {
        return new Page(ids, place);
      }
      int shard = place.shard();
      Reads.Page saved = namesAfter(place, true);
      // A kind that has become durable has a log only for the ids that were used since.
      Reads.Page logs = sort == Sort.TOPICS ? namesAfter(place, false) : null;
      var found = new TreeSet<>(namesIn(saved));
      Set<Bytes> withLogs = logs == null ? Set.of() : namesIn(logs);
      found.addAll(withLogs);
      Optional<Bytes> through =
          Stream.of(saved, logs == null ? saved : logs)
              .flatMap(page -> page.through().stream())
              .min(Comparator.naturalOrder());
      place = through.map(it -> new Place(shard, idIn(it))).orElse(new Place(shard + 1, ""));
      for (Bytes name : through.map(last -> found.headSet(last, true)).orElse(found)) {
        if (ids.size() >= limit) {
          return new Page(ids, new Place(shard, ids.getLast()));
        }
        // A seat that has missed a clear still has the state.
        boolean isInDoubt = !withLogs.contains(name) && saved.disputed().contains(name);
        if (!isInDoubt || read(idIn(name)).join().state().length() > 0) {
          ids.add(idIn(name));
        }
      }
    }
    return new Page(ids, null);
  }

  private Reads.Page namesAfter(Place place, boolean withState) {
    var names =
        new LogQuestion.Names(
            bytesOf(HeldLog.nameOf(kind, "")),
            bytesOf(HeldLog.nameOf(kind, place.id())),
            withState);
    long asked = System.nanoTime();
    Reads.Page page = this.<Reads.Page>ask(it -> reads().page(place.shard(), names, it)).join();
    LockSupport.parkNanos(Math.min(LONGEST_PAGE, RESTS * (System.nanoTime() - asked)));
    return page;
  }

  private static Set<Bytes> namesIn(Reads.Page page) {
    return page.names().stream().map(it -> it.entry().name()).collect(Collectors.toSet());
  }

  /** It is as new as the last save that was acknowledged before the call. */
  public CompletableFuture<Value> read(String id) {
    int shard = placeOf(id).shard();
    Bytes name = bytesOf(nameOf(id));
    return this.<List<Reads.Listed>>ask(it -> reads().find(shard, List.of(name), it))
        .thenCompose(
            found -> {
              Version version = found.getFirst().entry().head().version();
              if (version.equals(Version.NONE)) {
                return CompletableFuture.completedFuture(new Value(Bytes.EMPTY, 0, true));
              }
              return this.<SeatEntry>ask(it -> reads().atLeast(shard, name, version, it))
                  .thenApply(
                      it ->
                          valueOf(
                              it.head(),
                              found.getFirst().isDecided() && it.head().version().equals(version)));
            });
  }

  /** Why this version cannot read a state, if it cannot. It runs the type's constructors. */
  public Optional<String> flawOf(Bytes state) {
    try {
      var _ = state.length() == 0 ? null : codec.decodeStored(state.toArray(), type);
      return Optional.empty();
    } catch (DecodeException unreadable) {
      return Optional.of(
          unreadable.getMessage()
              + (unreadable.getCause() instanceof Throwable cause ? ": " + cause : ""));
    }
  }

  /**
   * Stores a state, or with an empty one none, and gives what it has replaced. Reminders and
   * records stay. The name's holder can save no more, but must still be told to load it again.
   *
   * @param isExpected nothing is stored unless the present state passes it
   */
  public CompletableFuture<Value> replace(String id, Bytes state, Predicate<Bytes> isExpected) {
    if (state.length() > mostBytes) {
      throw new IllegalArgumentException(
          "That takes %d bytes, and may take %d".formatted(state.length(), mostBytes));
    }
    return Overwrite.start(logContext, nameOf(id), state, isExpected)
        .thenApply(old -> valueOf(old, true));
  }

  private static Value valueOf(Head head, boolean isSettled) {
    return new Value(head.state(), head.reminders().size(), isSettled);
  }

  private <T> CompletableFuture<T> ask(Consumer<CompletableFuture<T>> step) {
    CompletableFuture<T> result = logContext.newFuture();
    logContext.postRead(() -> step.accept(result));
    return result;
  }

  private Reads reads() {
    return logContext.protocol.reads;
  }

  private String nameOf(String id) {
    return HeldLog.nameOf(kind, NameRules.checked("An id", id));
  }

  private String idIn(Bytes name) {
    return new String(name.toArray(), UTF_8).substring(kind.length() + 1);
  }

  private static Bytes bytesOf(String name) {
    return Bytes.copyOf(name.getBytes(UTF_8));
  }
}
