package dev.troupe.tidewire.sdk;

import com.google.gson.JsonElement;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Hears the protocol's notices, one at a time on the client's thread. It must not wait there for a
 * request. What it throws goes to that thread's handler of uncaught exceptions, and harms nothing.
 */
public interface Listener {
  /** The user is a member of these rooms. None is live yet. */
  default void onSignedIn(String user, String node, List<String> rooms) {}

  /** The client has caught up with this room. */
  default void onLive(String room, String position) {}

  /** This is the room's next post. */
  default void onPost(Post post) {}

  /** The author's post with the number {@code post} now has this text and data. */
  default void onEdited(
      Place place, long post, String author, String text, @Nullable JsonElement data) {}

  /** The posts with these numbers are gone. With none, it holds the place of something that is. */
  default void onDeleted(Place place, List<Long> posts) {}

  /** All the room's earlier posts are gone. */
  default void onErased(Place place) {}

  /**
   * The room is out of reach until it is live. If {@code lost}, posts may be missing here for good.
   */
  default void onGap(String room, String reason, boolean lost) {}

  /** Every room is out of reach until it is live. Nothing is lost so far. */
  default void onInterrupted(String reason) {}

  /** With {@code rejoined}, the user has joined again at that position, and the room comes back. */
  default void onLeft(String room, @Nullable String rejoined) {}

  /** Posts may be missing in rooms that the user has left, and that can no longer be named. */
  default void onStaysForgotten() {}

  /** A watched user has so many connections. */
  default void onPresence(String user, long sessions) {}

  /** Unless it is {@code forbidden}, the client asks again by itself. */
  default void onWatchRefused(String user, String reason) {}

  /** A member has sent something passing, in a room to which the client listens. */
  default void onSignal(String room, String author, JsonElement data) {}

  /** It comes only after {@link Tidewire#watchReads}. */
  default void onRead(String room, Mark mark) {}

  /** There is no connection, and the client will try again. */
  default void onReconnecting(Ending ending) {}

  /** The client has ended for good. */
  default void onClosed(Ending ending) {}
}
