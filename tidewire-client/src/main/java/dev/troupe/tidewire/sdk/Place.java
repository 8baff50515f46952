package dev.troupe.tidewire.sdk;

/**
 * The place of an edit, a deletion or an erasure in its room's order.
 *
 * @param time milliseconds since 1970
 */
public record Place(String room, long number, String position, long time) {
  static Place of(Message it) {
    return new Place(it.room(), it.number("number"), it.text("position"), it.number("time"));
  }
}
