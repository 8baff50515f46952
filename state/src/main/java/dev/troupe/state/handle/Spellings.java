package dev.troupe.state.handle;

import static java.util.Objects.requireNonNull;

import dev.troupe.cluster.codec.Codec;
import dev.troupe.cluster.codec.DecodeException;
import dev.troupe.cluster.codec.OmittedFields;
import dev.troupe.process.Bytes;
import dev.troupe.process.HeapShare;
import dev.troupe.process.message.Scalar;
import dev.troupe.process.message.Shape;
import dev.troupe.state.Kind;
import dev.troupe.state.WrongTypeException;
import dev.troupe.state.crdt.Omissions;
import dev.troupe.state.crdt.Places;
import dev.troupe.state.crdt.Row;
import dev.troupe.state.crdt.Stamp;
import dev.troupe.state.gateway.Gateway;
import dev.troupe.state.handle.SpellingIndex.Found;
import dev.troupe.state.read.MirrorSubject;
import dev.troupe.state.write.SpellingSearch;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Finds the other places at which an element or a map's key is stored. Its place is its bytes, and
 * a version of the application whose record has other fields <em>spells</em> the same value with
 * other bytes. Only decoding can tell, so each collection has a {@link SpellingIndex}. Thread-safe.
 *
 * <p>One place can hold rows of two values, if one writer lacked a field and another left it out.
 * So a row is {@linkplain #spelledOut spelled out} before its place is decoded.
 *
 * <p>Invariant: each answer comes from an update of that index that began after the question, since
 * the other version may write at any time. Those who ask during one update share the next.
 */
final class Spellings {
  /** The indexes that were used longest ago are dropped beyond this. */
  private static final long MAX_KEPT_BYTES = Math.min(64 << 20, HeapShare.SUBSCRIPTIONS.bytes());

  /** The places that lie so many segments below a stem. */
  record Level(MirrorSubject stem, int depth) {
    static Level of(Bytes place, MirrorSubject stem) {
      int depth = 0;
      for (int end = stem.scope().length(); end < place.length(); depth++) {
        end = Places.childToward(place, end).length();
      }
      return new Level(stem, depth);
    }

    /** The place of this level within which a row's place lies. */
    Bytes above(Bytes below) {
      Bytes place = stem.scope();
      for (int step = 0; step < depth; step++) {
        place = Places.childToward(below, place.length());
      }
      return place;
    }

    Spelling spellingOf(Row row) {
      return new Spelling(above(row.place()), Omissions.of(row));
    }
  }

  /** Rows that agree in both belong to one element or entry. */
  record Spelling(Bytes place, OmittedFields omitted) {}

  /** The update that follows the one that is under way. */
  private static final class NextUpdate {
    @Nullable CompletableFuture<Found> found;
    boolean asksAll;
  }

  private record Kept(SpellingIndex index, long bytes) {}

  private final Gateway gateway;
  private final Codec codec;

  /** Its lock guards the kept indexes too. The gateway's bound on reads is a bound on these. */
  private final Map<Level, NextUpdate> updating = new HashMap<>();

  private final SequencedMap<Level, Kept> kept = new LinkedHashMap<>();
  private long keptBytes;

  private final Lookouts lookouts;
  private final Set<String> movable = ConcurrentHashMap.newKeySet();

  Spellings(Gateway gateway, Codec codec) {
    this.gateway = gateway;
    this.codec = codec;
    lookouts = new Lookouts(gateway, this);
  }

  /** Whether another version may spell such a value in another way, as it may hold a named type. */
  static boolean mayDiffer(Class<?> type) {
    return switch (Shape.of(type)) {
      case Scalar _, Shape.Handle _ -> false;
      case Shape.Composite _,
          Shape.Coded _,
          Shape.Constants _,
          Shape.Container _,
          Shape.Refused _ ->
          true;
    };
  }

  /** The other spellings of a place that one home has or had, all of which lie in {@code stem}. */
  CompletableFuture<List<Bytes>> othersOf(Bytes place, MirrorSubject stem) {
    return find(Level.of(place, stem), false).thenApply(found -> found.othersOf(place));
  }

  /** What a write would observe of the spellings at the level of a place. */
  CompletableFuture<Found> observe(Bytes place, MirrorSubject stem) {
    return find(Level.of(place, stem), true);
  }

  /** Those that a write must observe, be they stored or only noted. */
  CompletableFuture<SpellingSearch.Result> toReplace(
      Bytes place, MirrorSubject stem, List<Row> notedRows, List<Bytes> notedScopes) {
    var level = Level.of(place, stem);
    Predicate<Bytes> isAtLevel =
        each -> Places.isWithin(each, stem.scope()) && Level.of(each, stem).depth >= level.depth;
    Predicate<Bytes> readsAsPlace = each -> each.equals(place) || respell(each, stem).equals(place);
    return observe(place, stem)
        .thenApply(
            found -> {
              var places = new LinkedHashSet<>(found.othersOf(place));
              var noted = new HashMap<Spelling, Bytes>();
              for (Row row : notedRows) {
                if (isAtLevel.test(row.place())) {
                  Bytes own =
                      noted.computeIfAbsent(
                          level.spellingOf(row), _ -> respell(meant(row, level), stem));
                  if (own.equals(place)) {
                    places.add(level.above(row.place()));
                  }
                }
              }
              notedScopes.stream()
                  .filter(isAtLevel)
                  .map(level::above)
                  .filter(readsAsPlace)
                  .forEach(places::add);
              places.remove(place);
              List<Bytes> ofOthers = places.stream().filter(readsAsPlace.negate()).toList();
              return new SpellingSearch.Result(
                  List.copyOf(places),
                  row -> {
                    if (!codec.maySpellOut()) {
                      return false;
                    }
                    Spelling spelling = level.spellingOf(row);
                    Bytes own = noted.getOrDefault(spelling, found.ambiguous().get(spelling));
                    return own == null ? ofOthers.contains(spelling.place) : !own.equals(place);
                  });
            });
  }

  /**
   * A row at a place that says by itself what the row's elements and keys are.
   *
   * @throws DecodeException see {@link Codec#spelledOut}
   */
  Row spelledOut(Row row) {
    if (!codec.maySpellOut() || Row.isEphemeral(row.writer())) {
      return row;
    }
    Bytes leaf = Omissions.leafOf(row.place());
    Bytes meant = Places.root(Places.type(leaf));
    for (int end = meant.length(); end < leaf.length(); end = Places.childLength(leaf, end)) {
      meant = Places.child(meant, codec.spelledOut(Places.segment(leaf, end), Omissions.of(row)));
    }
    return moved(row, leaf, meant);
  }

  /** The place of a level that a row would lie within if it were spelled out. */
  Bytes meant(Row row, Level level) {
    try {
      return level.above(spelledOut(row).place());
    } catch (DecodeException _) {
      // Whoever reads the row is told.
      return level.above(row.place());
    }
  }

  /** A row that lies within one spelling, as if it lay within another. */
  static Row moved(Row row, Bytes from, Bytes to) {
    return from.equals(to)
        ? row
        : new Row(
            row.key(),
            Places.moved(row.place(), from, to),
            row.writer(),
            row.counter(),
            row.value(),
            Stamp.movedFrom(from, row));
  }

  /** Equal for two spellings of a place only if no version takes them for different places. */
  List<Bytes> unknownIdentity(Bytes place, OmittedFields omitted, MirrorSubject stem) {
    var segments = new ArrayList<Bytes>();
    for (int end = stem.scope().length();
        end < place.length();
        end = Places.childLength(place, end)) {
      segments.addAll(codec.unknownIdentity(Places.segment(place, end), omitted));
    }
    return segments;
  }

  void onUsed(Kind<?, ?> kind, String type) {
    if (!KeyCode.of(kind).hasDeclaredNames()) {
      movable.add(type);
    }
  }

  /**
   * Whether the elements or keys at a place of a kind that is in use go by their classes' names.
   */
  boolean mayHaveMoved(Bytes place) {
    return movable.contains(Places.type(place));
  }

  Lookouts lookouts() {
    return lookouts;
  }

  /**
   * A place whose segments below a stem are as this version has them.
   *
   * @throws WrongTypeException if one has a type that is not registered, and so may be any value
   */
  Bytes respell(Bytes place, MirrorSubject stem) {
    int stemLength = stem.scope().length();
    Bytes own = Bytes.copyOf(place.toArray(), 0, stemLength);
    for (int end = stemLength; end < place.length(); ) {
      try {
        Object value = codec.decodeKey(Places.segment(place, end), Object.class);
        own = Places.child(own, codec.encodeKey(value));
      } catch (DecodeException unreadable) {
        if (unreadable.unregisteredType().isPresent()) {
          throw WrongTypeException.unregisteredIn(stem.key());
        }
        // What else this version cannot read is equal to none of its values.
        return place;
      }
      end = Places.childToward(place, end).length();
    }
    return own;
  }

  private CompletableFuture<Found> find(Level level, boolean asksAll) {
    SpellingIndex index;
    synchronized (updating) {
      if (updating.putIfAbsent(level, new NextUpdate()) instanceof NextUpdate next) {
        next.asksAll |= asksAll;
        if (next.found == null) {
          next.found = new CompletableFuture<>();
        }
        return next.found;
      }
      index = takeIndex(level);
    }
    var found = new CompletableFuture<Found>();
    update(level, index, asksAll, found);
    return found;
  }

  private SpellingIndex takeIndex(Level level) {
    if (kept.remove(level) instanceof Kept(SpellingIndex index, long bytes)) {
      keptBytes -= bytes;
      return index;
    }
    return new SpellingIndex(gateway, level, this);
  }

  private void update(
      Level level, SpellingIndex index, boolean asksAll, CompletableFuture<Found> result) {
    var _ =
        index
            .update(asksAll)
            .whenComplete(
                (found, failure) -> {
                  updateAgainOrKeep(level, index);
                  if (failure == null) {
                    result.complete(found);
                  } else {
                    result.completeExceptionally(failure);
                  }
                });
  }

  private void updateAgainOrKeep(Level level, SpellingIndex index) {
    NextUpdate next;
    CompletableFuture<Found> awaited;
    synchronized (updating) {
      next = requireNonNull(updating.remove(level));
      awaited = next.found;
      if (awaited == null) {
        keep(level, index);
        return;
      }
      updating.put(level, new NextUpdate());
    }
    update(level, index, next.asksAll, awaited);
  }

  private void keep(Level level, SpellingIndex index) {
    long bytes = index.bytes();
    if (index.isWorthKeeping() && bytes <= MAX_KEPT_BYTES) {
      kept.put(level, new Kept(index, bytes));
      keptBytes += bytes;
      while (keptBytes > MAX_KEPT_BYTES) {
        keptBytes -= kept.pollFirstEntry().getValue().bytes;
      }
    }
  }
}
