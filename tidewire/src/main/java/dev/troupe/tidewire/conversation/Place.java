package dev.troupe.tidewire.conversation;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Base64;
import java.util.Comparator;

/** Where a room stands in a list of conversations. The latest comes first. */
public record Place(long timeMillis, String room) implements Comparable<Place> {
  private static final Comparator<Place> ORDER =
      Comparator.comparingLong(Place::timeMillis).reversed().thenComparing(Place::room);

  /**
   * Reads what {@link #toString} has written.
   *
   * @throws IllegalArgumentException if it is anything else
   */
  public static Place parse(String text) {
    int dot = text.indexOf('.');
    if (dot < 0) {
      throw new IllegalArgumentException("Pass back the place that the last page has given");
    }
    byte[] room = Base64.getUrlDecoder().decode(text.substring(dot + 1));
    return new Place(Long.parseLong(text.substring(0, dot)), new String(room, UTF_8));
  }

  @Override
  public int compareTo(Place other) {
    return ORDER.compare(this, other);
  }

  /** It needs no escapes in a URL. */
  @Override
  public String toString() {
    return timeMillis
        + "."
        + Base64.getUrlEncoder().withoutPadding().encodeToString(room.getBytes(UTF_8));
  }
}
