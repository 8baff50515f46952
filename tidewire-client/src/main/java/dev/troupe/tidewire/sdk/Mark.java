package dev.troupe.tidewire.sdk;

/**
 * How far a user has read. Of two marks, that with the higher number is further.
 *
 * @param through the position of the last post that it has read
 */
public record Mark(String user, long number, String through) {
  static Mark of(Message it) {
    return new Mark(it.text("user"), it.number("number"), it.text("through"));
  }
}
