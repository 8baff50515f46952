package dev.troupe.topics;

/** A subscription whose process {@linkplain Subscribable#feed forwards} to readers. */
public interface Feed extends Subscription {
  /**
   * Has the feed say again where the topic stands, or that it is suspended. Call it when the
   * forwarder has a new reader, which would otherwise wait for the next message. Other readers take
   * no notice. Calls that come before the forwarder has handled the first answer share it.
   */
  void repeatHead();
}
