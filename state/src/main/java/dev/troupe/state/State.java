package dev.troupe.state;

import dev.troupe.process.NodeId;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * The cluster's shared state, as seen from one node. Usable from any thread; no method blocks.
 *
 * <pre>{@code
 * node.state().set("members/lobby", String.class).add("ada").join();  // on three disks
 * }</pre>
 *
 * <p>Concurrent writes merge, and reads are eventually consistent. Elements and values may be
 * whatever a message may be. A handle is only a key and a type, so it costs nothing to make one.
 *
 * <p>A process passes a returned future to {@link dev.troupe.process.Context#onComplete}. A read
 * fails with {@link StateUnavailableException} or {@link WrongTypeException}.
 *
 * <p>A key keeps its type until it is {@link #delete deleted}. If a collection holds a type that is
 * not registered, its reads fail and its writes are refused. If it mixes two versions of a record,
 * it cannot be read in pages, nor can such an entry be subscribed to by itself. A node may have a
 * subscription for each 4 KiB of its heap.
 */
public interface State {
  /** The most that a key may take, in UTF-8. */
  int MAX_KEY_BYTES = 1024;

  /**
   * The most that an element of a set, with the map keys above it, may take when encoded. A write
   * of a larger one is refused, and a read or a subscription throws {@link
   * IllegalArgumentException}.
   */
  int MAX_ELEMENT_BYTES = 16 << 10;

  /** The most that one write may take when encoded. */
  int MAX_WRITE_BYTES = 1 << 20;

  /**
   * Every write has its outcome within this time of being made. A removal of more than 4,096
   * elements is made in parts of that size, and each part has this long.
   */
  Duration WRITE_DEADLINE = Duration.ofSeconds(5);

  /** Keys that start with this are Troupe's own. They are not listed, and cannot be used. */
  String RESERVED_PREFIX = "troupe/";

  /**
   * The value of any kind under {@code key}.
   *
   * @throws IllegalArgumentException if the key is empty, is too long, holds a NUL or is
   *     {@linkplain #RESERVED_PREFIX reserved}
   */
  <H> H at(String key, Kind<H, ?> kind);

  /** The add-wins set under {@code key}. */
  default <E> SharedSet<E> set(String key, Class<E> element) {
    return at(key, Kind.set(element));
  }

  /** The map under {@code key}, such as {@code map("unread", String.class, Kind.counter())}. */
  default <K, H, V> SharedMap<K, H, V> map(String key, Class<K> keys, Kind<H, V> values) {
    return at(key, Kind.map(keys, values));
  }

  /** The counter under {@code key}. */
  default SharedCounter counter(String key) {
    return at(key, Kind.counter());
  }

  /** The multi-value register under {@code key}. */
  default <T> SharedRegister<T> register(String key, Class<T> value) {
    return at(key, Kind.register(value));
  }

  /** The flag under {@code key}. */
  default SharedFlag flag(String key) {
    return at(key, Kind.flag());
  }

  /** The processes that are present under {@code key}, each with a {@code metadata}. */
  <T> Presence<T> presence(String key, Class<T> metadata);

  /** The cluster-wide group under {@code key}, of processes that accept {@code messages}. */
  <M> ProcessGroup<M> group(String key, Class<M> messages);

  /** Removes what {@code key} holds, whatever its type. A concurrent write stays. */
  Write delete(String key);

  /**
   * The first keys that start with {@code prefix} and hold something, in order of their UTF-8.
   *
   * <p>This scans every key in memory, which briefly holds up writes. Do not call it for each
   * request.
   */
  default CompletableFuture<Page<String>> keys(String prefix, int limit) {
    return keys(prefix, "", limit);
  }

  /** The next page of {@link #keys(String, int)}, given the last key of the one before. */
  CompletableFuture<Page<String>> keys(String prefix, String after, int limit);

  /** The names of the nodes that keep {@code key}; none before this node has joined. */
  List<String> homes(String key);

  /**
   * This state, but with every read and subscription answered by the node {@code name} alone, for
   * checking replicas. A read fails unless that node is a home of the key and has caught up.
   */
  State replica(String name);

  /**
   * Whether this node has seen a cut heal in the last 15 s. Replicas agree after 3 s, unless they
   * are starved of CPU. Until they do, one may lack what was written on the other side; see {@link
   * Shared#readAgreed}.
   */
  boolean isConverging();

  /**
   * Whether a cut has healed in the last 15 s, and this node is still fetching what it has missed.
   * That is due after 3 s, so work that can wait should, and all the more if it is late.
   */
  boolean isRepairing();

  /**
   * The names of the nodes that have been removed and have not handed over. Like members that are
   * out of reach, three of them may have the only copies of a write.
   */
  default Set<String> formerHolders() {
    return Set.of();
  }

  /**
   * The {@link #formerHolders}, if only their disks keep agreed reads from being {@link
   * Agreed#byAllHomes}, and otherwise none. That is so after crashes beside a lost disk, until an
   * operator gives it up. No later write rests on them, so data that is derived need not wait: make
   * it again, and read it with {@link SharedSet#agreedExcerpt(int, Set)}.
   */
  default CompletableFuture<Set<NodeId>> disksInTheWay() {
    return CompletableFuture.completedFuture(Set.of());
  }

  /** This node's figures. */
  StateMetrics metrics();
}
