package dev.troupe.topics;

import dev.troupe.process.Pid;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/**
 * A forwarder's {@linkplain Subscribable#feed feeds} of a set of topics that changes. Its readers
 * {@linkplain Reader#follow follow} the same set. Use it only inside the forwarder's handlers.
 */
public final class Feeds<E, M> {
  private static final Feed[] NONE = {};

  private final TopicKind<E> kind;
  private final Function<Update<E>, ? extends M> toMessage;
  private Map<String, Position> limits = Map.of();

  /** In the order of the limits. */
  private Feed[] feeds = NONE;

  private List<? extends Pid<?>> lent = List.of();
  private Function<Update<E>, ?> toReaders;

  /** No feed so far. {@code toMessage} is passed to each. */
  public Feeds(TopicKind<E> kind, Function<Update<E>, ? extends M> toMessage) {
    this.kind = kind;
    this.toMessage = toMessage;
    toReaders = toMessage;
  }

  /**
   * Has a feed of exactly these topics from now on. Send them to the readers in the same handler,
   * so that they know of a topic before its first update.
   *
   * @param latest as for {@link Reader#follow}
   */
  public void follow(Pid<M> forwarder, Map<String, Position> latest) {
    Map<String, Feed> earlier = HashMap.newHashMap(feeds.length);
    for (String topic : limits.keySet()) {
      earlier.put(topic, feeds[earlier.size()]);
    }
    Map<String, Position> next = Map.copyOf(latest);
    feeds = new Feed[next.size()];
    int index = 0;
    for (var topic : next.entrySet()) {
      Feed feed = earlier.remove(topic.getKey());
      if (feed == null) {
        feed = kind.get(topic.getKey()).feed(forwarder, toMessage);
        if (!lent.isEmpty()) {
          lendTo(feed);
        }
      } else if (!topic.getValue().equals(limits.get(topic.getKey()))) {
        feed.repeatHead(); // The readers begin afresh with the new limit.
      }
      feeds[index++] = feed;
    }
    earlier.values().forEach(Feed::cancel);
    limits = next;
  }

  /** What it follows. The map never changes. */
  public Map<String, Position> limits() {
    return limits;
  }

  /** Call this for each new reader; see {@link Feed#repeatHead}. */
  public void repeatHeads() {
    for (Feed feed : feeds) {
      feed.repeatHead();
    }
  }

  /** {@linkplain Feed#lend Lends} the readers to all its feeds, and to those that it gets later. */
  public <R> void lend(List<? extends Pid<R>> readers, Function<Update<E>, ? extends R> toMessage) {
    if (!readers.equals(lent) || toMessage != toReaders) {
      lent = List.copyOf(readers);
      toReaders = toMessage;
      for (Feed feed : feeds) {
        lendTo(feed);
      }
    }
  }

  @SuppressWarnings("unchecked") // The two came together to lend().
  private void lendTo(Feed feed) {
    feed.lend((List<Pid<Object>>) lent, toReaders);
  }
}
