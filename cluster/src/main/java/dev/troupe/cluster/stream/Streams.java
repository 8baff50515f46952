package dev.troupe.cluster.stream;

import dev.troupe.cluster.view.Address;
import dev.troupe.cluster.view.Member;
import java.util.Collection;
import java.util.function.Function;

/** One node's streams. Thread-safe. */
public interface Streams {
  /** See {@link dev.troupe.cluster.protocol.Host#beatNanos}. */
  default long beatNanos() {
    return 0;
  }

  /** See {@link dev.troupe.cluster.protocol.Host#holdBeat}. */
  default Runnable holdBeat(long beatAt, long until) {
    return () -> {};
  }

  /** Whether most streams keep to the beat, which shows that few senders wait for each answer. */
  default boolean areOnBeat() {
    return false;
  }

  /** This node. */
  Member self();

  /**
   * Takes a channel, before the node goes on the network. {@code opened} is called on the network's
   * thread for each stream that opens, and returns who is to receive its frames. At most one stream
   * is open for a node's <em>name</em> at a time.
   */
  void serve(Channel channel, Function<Stream, Receiver> opened);

  /**
   * Tries once to open a stream to whoever listens there: to each, if a name has many addresses.
   */
  void dial(Address address);

  /**
   * From now on has no stream to a node that is bound to another cluster, whatever its name.
   *
   * @param founding the id that this node's cluster drew when it was founded
   */
  default void bindTo(long founding) {}

  /** The cluster speaks this wire version, so a node that cannot is turned away. */
  default void speak(int version) {}

  /**
   * From now on dials the members of that view, and no others, whenever there is no stream to them.
   */
  void keepOpen(long view, Collection<Member> members);
}
