package dev.troupe.state.handle;

import dev.troupe.cluster.codec.Codec;
import dev.troupe.process.Bytes;
import dev.troupe.process.Pid;
import dev.troupe.state.Page;
import dev.troupe.state.State;
import dev.troupe.state.Write;
import dev.troupe.state.fact.Attendee;
import dev.troupe.state.fact.Places;
import dev.troupe.state.fact.Row;
import dev.troupe.state.gateway.Gateway;
import dev.troupe.state.read.Scan;
import dev.troupe.state.read.Subject;
import dev.troupe.state.read.Transition;
import dev.troupe.state.write.Mutation;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Where a handle's value lives.
 *
 * @param replica the only node to read from, if any
 */
record Location(Gateway gateway, Codec codec, @Nullable String replica, String key, Bytes place) {
  /** The location of a set's element or a map's entry. */
  Location child(Object segment) {
    return at(Places.child(place, codec.encode(segment)));
  }

  Subject subject() {
    return new Subject(key, place, replica);
  }

  /** The place, if anything can be there. Questions travel in batches, which must fit a frame. */
  Bytes readable() {
    if (place.length() > State.MAX_ELEMENT_BYTES) {
      throw new IllegalArgumentException(
          "An element asked for in '%s' takes %d bytes, and the limit is %d"
              .formatted(key, place.length(), State.MAX_ELEMENT_BYTES));
    }
    return place;
  }

  Location at(Bytes other) {
    return new Location(gateway, codec, replica, key, other);
  }

  /** The element or map key that a place below this one lies under. */
  <T> T segment(Bytes below, Class<T> type) {
    return codec.decode(Places.segment(below, place.length()), type);
  }

  /** The children under which anything changed. */
  Set<Bytes> changedChildren(Transition transition) {
    var children = new LinkedHashSet<Bytes>(4);
    for (Bytes below : transition.changedPlaces()) {
      children.add(Places.childToward(below, place.length()));
    }
    return children;
  }

  /** The process of an ephemeral row. */
  Pid<?> owner(Row row) {
    Attendee attendee = Attendee.of(row);
    return gateway.processes().pid(attendee.node(), attendee.number());
  }

  Bytes encode(Object value) {
    return Bytes.copyOf(codec.encode(value));
  }

  /** Adds a row at each of some places. */
  Write add(List<Bytes> places) {
    int longest = 0;
    for (Bytes each : places) {
      longest = Math.max(longest, each.length());
    }
    return write(new Mutation.Add(key, places), longest);
  }

  /** Writes at this place. */
  Write write(Mutation mutation) {
    return write(mutation, place.length());
  }

  Write remove(boolean isLeaf) {
    return write(new Mutation.Remove(key, place, isLeaf));
  }

  private Write write(Mutation mutation, int placeBytes) {
    return placeBytes > State.MAX_ELEMENT_BYTES
        ? gateway.tooLarge(mutation, "an element written", placeBytes, State.MAX_ELEMENT_BYTES)
        : gateway.write(mutation);
  }

  /** Whether there is any row here. */
  CompletableFuture<Boolean> exists() {
    return gateway.read(
        new Scan(key, readable(), Bytes.EMPTY, 1), replica, s -> !s.rows().isEmpty());
  }

  /** The segments of the first children; of those that follow {@code after}, if it is given. */
  <T> CompletableFuture<Page<T>> page(Class<T> type, @Nullable T after, int limit) {
    requirePositive(limit);
    Bytes from = after == null ? Bytes.EMPTY : Places.after(child(after).readable());
    return gateway.read(
        new Scan(key, readable(), from, limit),
        replica,
        slice ->
            new Page<>(
                slice.rows().stream()
                    .map(row -> Places.childToward(row.place(), place.length()))
                    .distinct()
                    .map(child -> segment(child, type))
                    .toList(),
                slice.hasMore()));
  }

  static void requirePositive(int limit) {
    if (limit < 1) {
      throw new IllegalArgumentException("A page needs a limit of at least 1, not " + limit);
    }
  }

  <P extends Pid<?>> P requireLocal(P process) {
    if (!process.node().equals(gateway.processes().node())) {
      throw new IllegalArgumentException(
          process + " is on another node. Make this call on the node of the process");
    }
    return process;
  }
}
