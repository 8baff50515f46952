package dev.troupe.state.write;

import dev.troupe.process.Bytes;

/** A place under a key. Comparable, so that hashes made to collide cost a hash map little. */
record Spot(String key, Bytes place) implements Comparable<Spot> {
  @Override
  public int compareTo(Spot other) {
    return key.equals(other.key) ? place.compareTo(other.place) : key.compareTo(other.key);
  }
}
