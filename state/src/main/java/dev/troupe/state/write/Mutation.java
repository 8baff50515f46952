package dev.troupe.state.write;

import dev.troupe.cluster.codec.Codec;
import dev.troupe.cluster.codec.OmittedFields;
import dev.troupe.process.Bytes;
import dev.troupe.process.Pid;
import dev.troupe.state.crdt.Delta;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** What an application asks to be written, before it has dots. */
public sealed interface Mutation {
  /** The key that it changes. */
  String key();

  /** Its share of the bounds on writes in flight. */
  default int weight() {
    return Delta.weight(1, bytes());
  }

  /** Whether it writes the entry of a process. */
  default boolean isPresence() {
    return switch (this) {
      case Track _, Untrack _ -> true;
      case Resend resend -> resend.delta().addsPresence();
      case Add _, Replace _, Remove _, Increment _ -> false;
    };
  }

  /** Whether its key's elements, keys or values may hold records. See {@link Notes}. */
  default boolean isOfRecords() {
    return false;
  }

  /** About how large its delta will be. */
  default int bytes() {
    return key().length();
  }

  /** A collection whose elements or keys go by the names of their classes, and their codec. */
  record Records(Bytes collection, Codec codec) {}

  /** Adds a row at each of some places of one type. */
  record Add(String key, List<Bytes> places, @Nullable Records within, boolean isOfRecords)
      implements Mutation {
    @Override
    public int bytes() {
      long bytes = 0;
      for (Bytes place : places) {
        bytes += key.length() + place.length();
      }
      return (int) Math.min(Integer.MAX_VALUE, bytes);
    }

    @Override
    public int weight() {
      return Delta.weight(places.size(), bytes());
    }
  }

  /**
   * Adds a row, and removes those observed within its leaf.
   *
   * @param codec if given, what it does not know in the old values is kept in the new one
   * @param others if given, the rows at the places that it finds are replaced too, and the new row
   *     goes to the last of those that has any, unless its own place has rows and comes later
   */
  record Replace(
      String key,
      Bytes place,
      Bytes value,
      @Nullable Codec codec,
      @Nullable SpellingSearch others,
      boolean isOfRecords)
      implements Mutation {
    @Override
    public int bytes() {
      return key.length() + place.length() + value.length();
    }
  }

  /**
   * Removes the rows observed within a place, from a position on.
   *
   * @param isLeaf whether there can be no elements or entries below it
   * @param omitted what the elements and keys in the scope have left out
   * @param others if given, the rows at the places that it finds are removed too
   */
  record Remove(
      String key,
      Bytes scope,
      OmittedFields omitted,
      boolean isLeaf,
      Bytes from,
      @Nullable SpellingSearch others,
      boolean isOfRecords)
      implements Mutation {
    /** What remains of it, from a position on. */
    Remove restFrom(Bytes position) {
      return new Remove(key, scope, omitted, isLeaf, position, others, isOfRecords);
    }
  }

  /** Adds to this node's share of a counter. */
  record Increment(String key, Bytes place, long amount, @Nullable Records within)
      implements Mutation {}

  /** Gives a process of this node an entry under the root of a type, or a new one. */
  record Track(String key, Bytes root, Pid<?> process, Bytes metadata) implements Mutation {
    @Override
    public int bytes() {
      return key.length() + root.length() + metadata.length();
    }
  }

  /** Removes the entry of a process of this node. */
  record Untrack(String key, Bytes root, Pid<?> process) implements Mutation {}

  /**
   * Sends the delta of a write with an unknown outcome again.
   *
   * @param rest what remains to be done after that
   * @param note what must be saved before it is sent, if anything
   */
  record Resend(String key, Delta delta, Optional<Remove> rest, @Nullable Note note)
      implements Mutation {
    @Override
    public boolean isOfRecords() {
      return note != null;
    }

    @Override
    public int weight() {
      return delta.weight();
    }
  }
}
