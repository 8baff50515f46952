package dev.troupe.topics.runtime;

import dev.troupe.process.spi.TaskEngine;
import dev.troupe.topics.wire.Link;
import dev.troupe.topics.wire.TopicAnswer;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;

/**
 * Sends pages of history and the answers to {@linkplain SubscriberSurvey surveys} as fast as their
 * links take them. If too many wait, an answer is {@link TopicAnswer.Unknown}, which costs the
 * asker its list and not its stream. Thread-safe.
 *
 * <p>Unlike a page, an answer is made before it waits. A survey counts on its nodes looking at
 * about the same time, or it could miss a subscriber that moves between them.
 */
final class OwedLists {
  private static final long MOST_WAITING_BYTES = 32 << 20;

  /** An answer this small is hardly larger than its question, or than a refusal. */
  private static final int TINY_BYTES = 256;

  private static final int BYTES_OF_A_NODE = 12;

  private final TaskEngine engine;
  private final AtomicLong waitingBytes = new AtomicLong();

  OwedLists(TaskEngine engine) {
    this.engine = engine;
  }

  void send(Link.Reply reply, TopicAnswer answer) {
    Link link = reply.link();
    int bytes = bytesOf(answer);
    Runnable send = () -> reply.accept(answer);
    if (bytes <= TINY_BYTES) {
      send.run();
    } else if (link.isCongested(Link.Line.LISTS.lane) || !link.ifRoomFor(bytes, send)) {
      if (waitingBytes.addAndGet(bytes) <= MOST_WAITING_BYTES) {
        link.enqueue(Link.Line.LISTS, new Owed(link, bytes, send));
      } else {
        waitingBytes.addAndGet(-bytes);
        reply.accept(new TopicAnswer.Unknown());
      }
    }
  }

  /** About its size on the wire. */
  private static int bytesOf(TopicAnswer answer) {
    return switch (answer) {
      case TopicAnswer.Listed listed ->
          Stream.of(listed.names(), listed.found(), listed.absent(), listed.overdue())
              .flatMap(List::stream)
              .mapToInt(name -> 1 + name.length())
              .sum();
      case TopicAnswer.Nodes(var nodes, _) ->
          nodes.stream().mapToInt(node -> BYTES_OF_A_NODE + node.name().length()).sum();
      case TopicAnswer.Earlier page -> page.bytes();
      default -> 0;
    };
  }

  private final class Owed implements Link.Turn {
    private final long since = engine.nanoTime();
    private final Link link;
    private final int bytes;
    private final Runnable send;

    Owed(Link link, int bytes, Runnable send) {
      this.link = link;
      this.bytes = bytes;
      this.send = send;
    }

    @Override
    public int take() {
      boolean isAwaited = link.isOpen() && engine.nanoTime() - since < Link.PATIENCE;
      if (isAwaited && !link.ifRoomFor(bytes, send)) {
        link.enqueueAgain(Link.Line.LISTS, this);
        return 0;
      }
      waitingBytes.addAndGet(-bytes);
      return isAwaited ? bytes : 0;
    }
  }
}
