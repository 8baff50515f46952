package dev.troupe.state.handle;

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
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;

/**
 * Finds the other places at which an element or a map's key is stored. Its place is its bytes, and
 * a version of the application whose record has other fields <em>spells</em> the same value with
 * other bytes. Only decoding can tell, so the collection is read through. Thread-safe.
 *
 * <p>What was found in a large collection is used again for a while, so that a run of removals does
 * not take quadratic time. Never across views: once the last node of the other version has
 * restarted, all that it wrote is found.
 */
final class Spellings {
  /** A collection of up to so many rows is read each time. */
  private static final int FEW_ROWS = 256;

  private static final int ROWS_PER_READ = 8192;
  private static final int BYTES_PER_READ = 1 << 20;
  private static final int REMEMBERED = 1024;
  private static final long TRUSTED_PER_ROW = Duration.ofMillis(1).toNanos();

  /** The places that lie so many segments below a stem. */
  private record Level(Subject stem, int depth) {}

  /** One pass over a level, which is not changed once it has ended. */
  private static final class Pass {
    final Map<Bytes, Set<Bytes>> othersByOwn = new HashMap<>();
    Bytes next = Bytes.EMPTY;
    long rows;
  }

  private record Finding(long view, long since, CompletableFuture<Pass> pass) {
    boolean holds(long currentView, long now) {
      return view == currentView
          && !pass.isCompletedExceptionally()
          && (!pass.isDone() || now - since < pass.join().rows * TRUSTED_PER_ROW);
    }
  }

  private final Gateway gateway;
  private final Codec codec;
  private final LinkedHashMap<Level, Finding> findings = new LinkedHashMap<>(16, 0.75f, true);

  Spellings(Gateway gateway, Codec codec) {
    this.gateway = gateway;
    this.codec = codec;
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
    int depth = 0;
    for (int end = stem.scope().length(); end < place.length(); depth++) {
      end = Places.childToward(place, end).length();
    }
    var level = new Level(stem, depth);
    return find(level)
        .thenApply(pass -> List.copyOf(pass.othersByOwn.getOrDefault(place, Set.of())));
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
    long view = gateway.protocol().view().number();
    long now = gateway.nanoTime();
    synchronized (findings) {
      Finding known = findings.get(level);
      if (known != null && known.holds(view, now)) {
        return known.pass;
      }
    }
    return read(level, new Pass(), FEW_ROWS)
        .thenCompose(
            begun ->
                begun.next.length() == 0 ? completedFuture(begun) : share(level, begun, view, now));
  }

  /** Those who have begun on a large collection at the same time go on with one pass. */
  private CompletableFuture<Pass> share(Level level, Pass begun, long view, long since) {
    synchronized (findings) {
      Finding known = findings.get(level);
      if (known == null || !known.holds(view, since)) {
        known = new Finding(view, since, new CompletableFuture<>());
        findings.put(level, known);
        if (findings.size() > REMEMBERED) {
          findings.pollFirstEntry();
        }
        readOn(level, begun, known.pass);
      }
      return known.pass;
    }
  }

  private void readOn(Level level, Pass pass, CompletableFuture<Pass> ended) {
    var _ =
        read(level, pass, ROWS_PER_READ)
            .whenComplete(
                (_, failure) -> {
                  if (failure != null) {
                    ended.completeExceptionally(failure);
                  } else if (pass.next.length() == 0) {
                    ended.complete(pass);
                  } else {
                    readOn(level, pass, ended);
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
      Bytes stored = level.stem.scope();
      for (int step = 0; step < level.depth; step++) {
        stored = Places.childToward(row.place(), stored.length());
      }
      Bytes own = respell(stored, level.stem.scope().length());
      if (!own.equals(stored)) {
        pass.othersByOwn.computeIfAbsent(own, _ -> new TreeSet<>()).add(stored);
      }
    }
    pass.rows += slice.rows().size();
    pass.next = slice.next();
    return pass;
  }
}
