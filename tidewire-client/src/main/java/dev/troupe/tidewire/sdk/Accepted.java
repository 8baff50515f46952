package dev.troupe.tidewire.sdk;

/**
 * A room has published a post.
 *
 * @param repeat whether an earlier try had been published already
 */
public record Accepted(long number, String position, boolean repeat) {
  static Accepted of(Message it) {
    return new Accepted(it.number("number"), it.text("position"), it.flag("repeat"));
  }
}
