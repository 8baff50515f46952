package dev.troupe.state.replica;

import dev.troupe.process.Bytes;
import dev.troupe.process.NodeId;
import dev.troupe.process.index.Index;
import dev.troupe.state.message.FeedUpdate.Phase;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The places that other nodes follow here, by their slots and by their keys. */
final class Followed {
  /** What one node follows of one shard. */
  static final class Feed {
    final NodeId follower;
    final long id;
    final int shard;
    boolean hasEnded;
    private final Index<String, Place> firstOfKey;
    private final List<@Nullable Place> slots = new ArrayList<>();

    private Feed(NodeId follower, long id, int shard, Index<String, Place> firstOfKey) {
      this.follower = follower;
      this.id = id;
      this.shard = shard;
      this.firstOfKey = firstOfKey;
    }

    @Nullable Place at(int slot) {
      return slot < slots.size() ? slots.get(slot) : null;
    }
  }

  static final class Place {
    final Feed feed;
    final int slot;
    final String key;
    final Bytes scope;
    long ticket;

    /** Null until the first slice is read: earlier changes are part of that. */
    @Nullable Phase phase;

    @Nullable Place nextOfKey;
    private @Nullable Place previousOfKey;

    private Place(Feed feed, int slot, String key, Bytes scope) {
      this.feed = feed;
      this.slot = slot;
      this.key = key;
      this.scope = scope;
    }

    boolean hasEnded() {
      return phase == Phase.ENDED || feed.hasEnded;
    }
  }

  /** One index for each shard, so that none takes long to grow. */
  private final Map<Integer, Index<String, Place>> byShard = new HashMap<>();

  private final List<Place> lastOfTheirKeys = new ArrayList<>();
  private Bytes lastScope = Bytes.EMPTY;

  Feed newFeed(NodeId follower, long id, int shard) {
    return new Feed(
        follower, id, shard, byShard.computeIfAbsent(shard, _ -> new Index<>(place -> place.key)));
  }

  @Nullable Place firstOf(int shard, String key) {
    return byShard.get(shard) instanceof Index<String, Place> places ? places.get(key) : null;
  }

  /** Puts a place into a slot that is empty. */
  Place add(Feed feed, int slot, String key, Bytes scope) {
    // Places come in runs of one type, which can share the bytes of their scope.
    lastScope = scope.equals(lastScope) ? lastScope : scope;
    Place other = feed.firstOfKey.get(key);
    var place = new Place(feed, slot, other == null ? key : other.key, lastScope);
    place.nextOfKey = other;
    if (other != null) {
      other.previousOfKey = place;
    }
    feed.firstOfKey.put(place);
    while (feed.slots.size() <= slot) {
      feed.slots.add(null);
    }
    Place replaced = feed.slots.set(slot, place);
    assert replaced == null : "a follower empties a slot before it uses it again";
    return place;
  }

  void remove(Place place) {
    place.phase = Phase.ENDED;
    place.feed.slots.set(place.slot, null);
    if (place.nextOfKey != null) {
      place.nextOfKey.previousOfKey = place.previousOfKey;
    }
    if (place.previousOfKey != null) {
      place.previousOfKey.nextOfKey = place.nextOfKey;
    } else if (place.nextOfKey != null) {
      place.feed.firstOfKey.put(place.nextOfKey);
    } else {
      place.feed.firstOfKey.remove(place.key);
      lastOfTheirKeys.add(place);
    }
  }

  /** Empties up to so many of a feed's slots, and returns whether any is left. */
  boolean removeSome(Feed feed, int most) {
    for (int i = 0; i < most && !feed.slots.isEmpty(); i++) {
      if (feed.slots.getLast() instanceof Place place) {
        remove(place);
      }
      feed.slots.removeLast();
    }
    return !feed.slots.isEmpty();
  }

  /** A removed place for each key that has lost its last since the last call, and has none now. */
  List<Place> takeUnfollowed() {
    lastOfTheirKeys.removeIf(place -> place.feed.firstOfKey.get(place.key) != null);
    List<Place> taken = List.copyOf(lastOfTheirKeys);
    lastOfTheirKeys.clear();
    return taken;
  }
}
