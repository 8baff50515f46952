package dev.troupe.tidewire.chat;

import java.util.Arrays;
import java.util.List;
import java.util.regex.Pattern;

/**
 * Of which ends of its user's stays a client has been told. An end is known by the version that it
 * gave the user's record. To a client the cursor is opaque.
 *
 * @param era that of the record, whose versions mean nothing in another
 * @param through every end up to this version was told
 * @param later the ends that were told out of turn
 */
public record Cursor(long era, long through, List<Long> later) {
  /** A further {@link Notice.Left} waits until an earlier one has been told. */
  public static final int MOST_LATER = 16;

  private static final Pattern SHAPE =
      Pattern.compile("[0-9a-f]{1,16}(-[0-9a-f]{1,15}){1," + (1 + MOST_LATER) + "}");

  /** Makes the list immutable. */
  public Cursor {
    later = List.copyOf(later);
  }

  /**
   * Reads what {@link #toString} has written.
   *
   * @throws IllegalArgumentException if it is anything else
   */
  public static Cursor parse(String text) {
    if (!SHAPE.matcher(text).matches()) {
      throw new IllegalArgumentException("Pass back a cursor as the server has given it");
    }
    List<Long> numbers =
        Arrays.stream(text.split("-")).map(it -> Long.parseUnsignedLong(it, 16)).toList();
    return new Cursor(numbers.get(0), numbers.get(1), numbers.subList(2, numbers.size()));
  }

  /** For clients to keep, such as {@code 0-2a}. */
  @Override
  public String toString() {
    var text = new StringBuilder(Long.toHexString(era) + "-" + Long.toHexString(through));
    later.forEach(end -> text.append('-').append(Long.toHexString(end)));
    return text.toString();
  }
}
