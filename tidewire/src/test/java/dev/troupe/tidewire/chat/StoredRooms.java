package dev.troupe.tidewire.chat;

import dev.troupe.state.SharedMap;
import dev.troupe.state.SharedSet;
import dev.troupe.topics.Position;
import java.util.Set;

/** Lets tests of other packages change a user's rooms without its knowledge. */
public final class StoredRooms {
  private StoredRooms() {}

  public static SharedMap<String, SharedSet<Position>, Set<Position>> of(Chat chat, String user) {
    return chat.storedRoomsOf(user);
  }
}
