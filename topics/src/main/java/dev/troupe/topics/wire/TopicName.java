package dev.troupe.topics.wire;

/** Which topic a message between nodes is about. */
public record TopicName(String kind, String id) {
  @Override
  public String toString() {
    return kind + "/" + id;
  }
}
