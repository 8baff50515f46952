package dev.troupe.state.handle;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.troupe.cluster.codec.Codec;
import dev.troupe.cluster.codec.DecodeException;
import dev.troupe.process.Bytes;
import dev.troupe.process.message.Scalar;
import dev.troupe.process.message.Shape;
import dev.troupe.state.fact.Places;
import dev.troupe.state.fact.Row;
import dev.troupe.state.gateway.Gateway;
import dev.troupe.state.read.Scan;
import dev.troupe.state.read.Subject;
import dev.troupe.state.store.Slice;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the other places at which an element or a map's key is stored. Its place is its bytes, and
 * a version of the application whose record has other fields <em>spells</em> the same value with
 * other bytes. Only decoding can tell, so the collection is read through. Thread-safe.
 *
 * <p>Invariant: each answer comes from a pass that began after the question, since the other
 * version may write at any time. Those who ask while a large collection is being read share the
 * next pass.
 */
final class Spellings {
  /** A collection of up to so many rows is read by each who asks. */
  private static final int FEW_ROWS = 256;

  /** As many as four fields give, each of which may be there or not. */
  private static final int MOST_EARLIER = 15;

  private static final int ROWS_PER_READ = 8192;
  private static final int BYTES_PER_READ = 1 << 20;

  /** The places that lie so many segments below a stem. */
  record Level(Subject stem, int depth) {
    static Level of(Bytes place, Subject stem) {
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
  }

  /** One pass over a level, which is not changed once it has ended. */
  private static final class Pass {
    final Map<Bytes, Set<Bytes>> othersByOwn = new HashMap<>();
    Bytes next = Bytes.EMPTY;
  }

  /** A large level that is being read. */
  private static final class Reading {
    /** The pass that follows, if anyone waits for one. */
    @Nullable CompletableFuture<Pass> next;
  }

  private final Gateway gateway;
  private final Codec codec;

  /** Guarded by its own lock. The gateway's bound on reads is a bound on these too. */
  private final Map<Level, Reading> readings = new HashMap<>();

  private final Lookouts lookouts;

  Spellings(Gateway gateway, Codec codec) {
    this.gateway = gateway;
    this.codec = codec;
    lookouts = new Lookouts(gateway, this::respell);
  }

  /** Whether another version may spell such a value in another way, as it may hold a record. */
  static boolean mayDiffer(Class<?> type) {
    return switch (Shape.of(type)) {
      case Scalar _, Shape.Constants _, Shape.Handle _ -> false;
      case Shape.Composite _, Shape.Container _, Shape.Refused _ -> true;
    };
  }

  /** The other spellings of a place, all of which lie within {@code stem}. */
  CompletableFuture<List<Bytes>> othersOf(Bytes place, Subject stem) {
    return find(Level.of(place, stem))
        .thenApply(pass -> List.copyOf(pass.othersByOwn.getOrDefault(place, Set.of())));
  }

  /**
   * Those that are stored, and those that an earlier version would write, whose record lacks fields
   * that this one's constructor fills in. A kept process must fence these before any row is there.
   */
  CompletableFuture<List<Bytes>> storedOrEarlier(Bytes place, Subject stem) {
    return othersOf(place, stem)
        .thenApply(
            stored ->
                Stream.concat(stored.stream(), earlier(place, stem.scope()).stream())
                    .distinct()
                    .toList());
  }

  private List<Bytes> earlier(Bytes place, Bytes stem) {
    List<Bytes> places = List.of(stem);
    for (int end = stem.length(); end < place.length(); ) {
      var segments = new ArrayList<>(List.of(Bytes.copyOf(Places.segment(place, end))));
      segments.addAll(codec.shorterFormsOf(segments.getFirst(), MOST_EARLIER));
      places =
          places.stream()
              .flatMap(
                  parent -> segments.stream().map(each -> Places.child(parent, each.toArray())))
              .limit(1 + MOST_EARLIER)
              .toList();
      end = Places.childToward(place, end).length();
    }
    return places.subList(1, places.size());
  }

  Lookouts lookouts() {
    return lookouts;
  }

  /** A place whose last segments, those after {@code stemLength}, are as this version has them. */
  Bytes respell(Bytes place, int stemLength) {
    Bytes own = Bytes.copyOf(place.toArray(), 0, stemLength);
    for (int end = stemLength; end < place.length(); ) {
      try {
        Object value = codec.decode(Places.segment(place, end), Object.class);
        own = Places.child(own, codec.encodeBriefly(value));
      } catch (DecodeException _) {
        // What this version cannot read is equal to none of its values.
        return place;
      }
      end = Places.childToward(place, end).length();
    }
    return own;
  }

  private CompletableFuture<Pass> find(Level level) {
    synchronized (readings) {
      if (readings.get(level) instanceof Reading reading) {
        return nextPass(reading);
      }
    }
    return read(level, new Pass(), FEW_ROWS)
        .thenCompose(
            begun -> begun.next.length() == 0 ? completedFuture(begun) : goOn(level, begun));
  }

  private CompletableFuture<Pass> goOn(Level level, Pass begun) {
    synchronized (readings) {
      if (readings.putIfAbsent(level, new Reading()) instanceof Reading reading) {
        return nextPass(reading);
      }
    }
    var ended = new CompletableFuture<Pass>();
    readOn(level, begun, ended);
    return ended;
  }

  private static CompletableFuture<Pass> nextPass(Reading reading) {
    if (reading.next == null) {
      reading.next = new CompletableFuture<>();
    }
    return reading.next;
  }

  private void beginNextPass(Level level) {
    CompletableFuture<Pass> next;
    synchronized (readings) {
      next = requireNonNull(readings.remove(level)).next;
      if (next == null) {
        return;
      }
      readings.put(level, new Reading());
    }
    readOn(level, new Pass(), next);
  }

  private void readOn(Level level, Pass pass, CompletableFuture<Pass> ended) {
    var _ =
        read(level, pass, ROWS_PER_READ)
            .whenComplete(
                (_, failure) -> {
                  if (failure == null && pass.next.length() > 0) {
                    readOn(level, pass, ended);
                    return;
                  }
                  beginNextPass(level);
                  if (failure == null) {
                    ended.complete(pass);
                  } else {
                    ended.completeExceptionally(failure);
                  }
                });
  }

  private CompletableFuture<Pass> read(Level level, Pass pass, int rows) {
    Subject stem = level.stem;
    var scan = new Scan(stem.key(), stem.scope(), pass.next, rows, BYTES_PER_READ);
    return gateway.read(scan, stem.replica(), slice -> take(level, pass, slice));
  }

  private Pass take(Level level, Pass pass, Slice slice) {
    for (Row row : slice.rows()) {
      Bytes stored = level.above(row.place());
      Bytes own = respell(stored, level.stem.scope().length());
      if (!own.equals(stored)) {
        pass.othersByOwn.computeIfAbsent(own, _ -> new TreeSet<>()).add(stored);
      }
    }
    pass.next = slice.next();
    return pass;
  }
}
