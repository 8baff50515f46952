package dev.troupe.state.read;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.troupe.cluster.protocol.Host;
import dev.troupe.cluster.protocol.Lane;
import dev.troupe.process.NodeId;
import dev.troupe.state.Page;
import dev.troupe.state.message.StateMessage;
import dev.troupe.state.message.StateMessage.Keys;
import dev.troupe.state.message.StateMessage.ListKeys;
import dev.troupe.state.peer.StatePeers;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Lists keys by asking one home of every shard. A page is given whole or not at all. */
public final class Lister {
  private static final Duration TIMEOUT = Duration.ofSeconds(5);
  private static final Duration BEFORE_ASKING_AGAIN = Duration.ofMillis(250);
  private static final int MAX_LIMIT = 4096;
  private static final Comparator<String> AS_STORED =
      Comparator.comparing(key -> key.getBytes(UTF_8), Arrays::compareUnsigned);

  private static final class Listing {
    final ListKeys request;
    final Consumer<Optional<Page<String>>> done;
    final TreeSet<String> keys = new TreeSet<>(AS_STORED);
    final BitSet answered = new BitSet();

    Listing(ListKeys request, Consumer<Optional<Page<String>>> done) {
      this.request = request;
      this.done = done;
    }
  }

  private final Host<StateMessage> host;
  private final StatePeers peers;
  private final Map<Long, Listing> listings = new HashMap<>();
  private long lastId;

  /** Callers bound the number of listings. */
  public Lister(Host<StateMessage> host, StatePeers peers) {
    this.host = host;
    this.peers = peers;
  }

  /**
   * Lists a page of keys, or nothing if some shard gave no answer in time.
   *
   * @param replica if given, only that node's shards are listed
   */
  public void list(
      String prefix,
      String after,
      int limit,
      @Nullable String replica,
      Consumer<Optional<Page<String>>> done) {
    // One more than the page holds shows whether there is another page.
    var request = new ListKeys(++lastId, List.of(), prefix, after, Math.min(limit, MAX_LIMIT) + 1);
    var listing = new Listing(request, done);
    listings.put(request.id(), listing);
    ask(listing, replica, 0);
  }

  /** Takes in one node's part. */
  public void onKeys(Keys answer) {
    Listing listing = listings.get(answer.id());
    if (listing != null) {
      answer.shards().forEach(listing.answered::set);
      listing.keys.addAll(answer.keys());
      while (listing.keys.size() > listing.request.limit()) {
        listing.keys.removeLast();
      }
      finishIfWhole(listing);
    }
  }

  private void ask(Listing listing, @Nullable String replica, int attempt) {
    ListKeys request = listing.request;
    if (!listings.containsKey(request.id())) {
      return;
    }
    if (attempt == TIMEOUT.dividedBy(BEFORE_ASKING_AGAIN)) {
      listings.remove(request.id());
      listing.done.accept(Optional.empty());
      return;
    }
    assign(listing.answered, replica, attempt)
        .forEach(
            (home, shards) ->
                host.send(
                    home,
                    Lane.LIVE,
                    new ListKeys(
                        request.id(),
                        List.copyOf(shards),
                        request.prefix(),
                        request.after(),
                        request.limit())));
    host.schedule(BEFORE_ASKING_AGAIN, () -> ask(listing, replica, attempt + 1));
    finishIfWhole(listing);
  }

  private Map<NodeId, List<Integer>> assign(
      BitSet answered, @Nullable String replica, int attempt) {
    var assigned = new LinkedHashMap<NodeId, List<Integer>>();
    for (int shard = 0; shard < peers.view().groups().size(); shard++) {
      if (replica != null && !peers.isHome(replica, shard)) {
        answered.set(shard);
      }
      var homes = new ArrayList<>(peers.homesByPreference(shard));
      homes.removeIf(home -> replica != null && !home.name().equals(replica));
      if (!answered.get(shard) && !homes.isEmpty()) {
        NodeId home = homes.get(attempt % homes.size());
        assigned.computeIfAbsent(home, _ -> new ArrayList<>()).add(shard);
      }
    }
    return assigned;
  }

  private void finishIfWhole(Listing listing) {
    if (peers.hasJoined() && listing.answered.cardinality() == peers.view().groups().size()) {
      listings.remove(listing.request.id());
      int limit = listing.request.limit();
      List<String> keys = listing.keys.stream().limit(limit - 1).toList();
      listing.done.accept(Optional.of(new Page<>(keys, listing.keys.size() == limit)));
    }
  }
}
