package dev.troupe.node.picture;

import java.util.List;

/**
 * One node in the live picture. As JSON, it is what the element {@code <troupe-picture>} of the
 * resource {@code dev/troupe/node/admin/picture.js} takes.
 *
 * @param state {@code starting}, {@code up}, {@code leaving} or {@code unreachable}
 * @param reaches the other nodes that it has a stream to
 */
public record Portrait(
    String name,
    String state,
    String detail,
    int processes,
    List<String> reaches,
    List<Kind> kinds) {
  /**
   * The kept-alive processes of one kind that run on the node.
   *
   * @param names their ids in order; none on a node that has more than 1,000 of all kinds
   */
  public record Kind(String kind, int count, List<String> names) {}
}
