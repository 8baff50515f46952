package dev.troupe.cluster.protocol;

import dev.troupe.process.NodeId;
import java.util.BitSet;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * Proves to a node's next start that a store was not rolled back, and tells it for which shards the
 * store could answer. That start is then like one that has only paused. Nothing in the folder could
 * prove this, since a snapshot has it too, so it is kept in {@link Marks}.
 *
 * <p><b>Invariant:</b> if the marks name a start, the store has all that this start has confirmed.
 * They count only for the start that the cluster has admitted in its very place, since any other
 * between the two may have confirmed more on a copy.
 */
public final class StoreWitness {
  private static final String ADMISSION = "admission";
  private static final int ADMITTED = 0;
  private static final int IN_PLACE_OF = 1;

  private static final int START = 0;
  private static final int IDENTITY = 1;
  private static final int POSITION = 2;
  private static final int VIEW = 3;
  private static final int SHARDS = 4;

  /** As of that view, a start could answer for those shards. */
  public record Trust(long view, BitSet shards) {}

  private final long self;
  private final Marks admission;
  private final Marks marks;

  /** For the store of that name. */
  public StoreWitness(Host<?> host, String store) {
    self = host.self().id().incarnation();
    admission = admissionOf(host);
    marks = host.marks(store);
  }

  /** For {@link #onAdmitted}. */
  public static Marks admissionOf(Host<?> host) {
    return host.marks(ADMISSION);
  }

  /** For membership, before it hands on the first view. */
  public static void onAdmitted(Marks admission, NodeId self, Optional<NodeId> inPlaceOf) {
    admission.set(IN_PLACE_OF, inPlaceOf.map(NodeId::incarnation).orElse(0L));
    admission.set(ADMITTED, self.incarnation());
  }

  /** Before anything is added to the store. Any thread may call it. */
  public void onOpened(long identity, long position) {
    if (identity != marks.get(IDENTITY) || position < marks.get(POSITION)) {
      marks.set(START, 0);
    }
    marks.set(IDENTITY, identity);
    marks.set(POSITION, position);
  }

  /** Before anything up to there is confirmed. Any thread may call it. */
  public void onSynced(long position) {
    marks.set(POSITION, position);
  }

  /** What the last start has left. Ask after the opening and a view, and before {@link #record}. */
  public Trust inherited() {
    long last = admission.get(ADMITTED) == self ? admission.get(IN_PLACE_OF) : 0;
    long[] words = IntStream.range(SHARDS, Marks.COUNT).mapToLong(marks::get).toArray();
    return last != 0 && marks.get(START) == last
        ? new Trust(marks.get(VIEW), BitSet.valueOf(words))
        : new Trust(0, new BitSet());
  }

  /** Only once the store was opened. A crash on the way leaves no start named. */
  public void record(Trust trust) {
    long[] words = trust.shards().toLongArray();
    marks.set(START, 0);
    marks.set(VIEW, trust.view());
    for (int word = 0; SHARDS + word < Marks.COUNT; word++) {
      marks.set(SHARDS + word, word < words.length ? words[word] : 0);
    }
    marks.set(START, self);
  }
}
