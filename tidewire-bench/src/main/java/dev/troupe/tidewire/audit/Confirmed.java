package dev.troupe.tidewire.audit;

import dev.troupe.tidewire.ledger.Entry;
import dev.troupe.tidewire.ledger.LedgerReader;
import dev.troupe.tidewire.workload.World;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** What one node's clients, which have been on no other node, were told is on disk. */
public final class Confirmed {
  private final World world;
  private final int node;
  private final Int2ObjectMap<History> rooms = new Int2ObjectOpenHashMap<>();

  /** From the ledger of {@code node}. */
  public Confirmed(World world, int node, Path ledger) {
    this.world = world;
    this.node = node;
    LedgerReader.read(
        ledger,
        entry -> {
          if (entry instanceof Entry.Post || entry instanceof Entry.Change) {
            rooms.computeIfAbsent(entry.key(), _ -> new History()).add(entry);
          }
        });
    rooms.defaultReturnValue(new History());
  }

  /** The accepted posts of a room, in order of position. */
  public List<Entry.Post> posts(int room) {
    return rooms.get(room).accepted();
  }

  /** Whether each user is a member of a room, unless a change without an answer leaves it open. */
  public Map<Integer, Boolean> memberships(int room) {
    Map<Integer, Boolean> certain = new HashMap<>(0);
    for (int user : world.members(room)) {
      if (world.home(user) == node) {
        new Membership(!world.isHot(room), rooms.get(room).changes(user), 0)
            .inTheEnd()
            .ifPresent(isMember -> certain.put(user, isMember));
      }
    }
    return certain;
  }
}
