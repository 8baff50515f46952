package dev.troupe.topics.simulation;

/** One of the simulated application's topics. */
public record TopicName(Kind kind, String id) {
  /** The kinds that every node declares. */
  public enum Kind {
    /** Plain topics. */
    NEWS,
    /** The topics of entities. */
    ROOM,
    /** The topics of entities that are passivated when they are idle. */
    CART
  }

  /** A plain topic. */
  public static TopicName news(String id) {
    return new TopicName(Kind.NEWS, id);
  }

  /** An entity's topic. */
  public static TopicName room(String id) {
    return new TopicName(Kind.ROOM, id);
  }

  /** The topic of an entity that is passivated when it is idle. */
  public static TopicName cart(String id) {
    return new TopicName(Kind.CART, id);
  }

  boolean hasEntity() {
    return kind != Kind.NEWS;
  }

  @Override
  public String toString() {
    return kind + "/" + id;
  }
}
