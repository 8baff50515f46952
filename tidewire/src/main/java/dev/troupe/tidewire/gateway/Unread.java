package dev.troupe.tidewire.gateway;

import dev.troupe.tidewire.chat.Post;
import dev.troupe.topics.Event.Published;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The bytes that wait for all of a node's clients together. Thread-safe.
 *
 * <p>A long post is encoded once, and its one buffer is written to every client that gets it. So it
 * counts once here, however large its room, and for as long as any client has yet to be sent it.
 */
final class Unread {
  /** Below this, finding the shared frame costs more than it saves. */
  private static final int LONG_TEXT = 256;

  private static final int FINAL_TEXT_FRAME = 0x81;
  private static final int TWO_BYTE_LENGTH = 126;
  private static final int EIGHT_BYTE_LENGTH = 127;
  private static final int LONGEST_HEADER = 10;

  /** A post by identity, since comparing texts would take as long as encoding them. */
  private record Key(Published<Post> post) {
    @Override
    public boolean equals(Object other) {
      return other instanceof Key that && post == that.post;
    }

    @Override
    public int hashCode() {
      return System.identityHashCode(post);
    }
  }

  private record Shared(ByteBuf frame, int holders) {}

  private final AtomicLong bytes = new AtomicLong();
  private final Map<Key, Shared> posts = new ConcurrentHashMap<>();

  static boolean isWorthSharing(Published<Post> post) {
    return post.message().text().length() >= LONG_TEXT;
  }

  long bytes() {
    return bytes.get();
  }

  void add(long more) {
    bytes.addAndGet(more);
  }

  /** The post as a whole WebSocket frame, which stays valid until {@link #release}. */
  ByteBuf hold(Published<Post> post, ByteBufAllocator allocator) {
    Shared shared =
        posts.compute(
            new Key(post),
            (_, held) ->
                held == null
                    ? new Shared(encode(post, allocator), 1)
                    : new Shared(held.frame, held.holders + 1));
    return Objects.requireNonNull(shared).frame;
  }

  void release(Published<Post> post) {
    posts.computeIfPresent(
        new Key(post),
        (_, held) -> {
          if (held.holders > 1) {
            return new Shared(held.frame, held.holders - 1);
          }
          add(-held.frame.readableBytes());
          held.frame.release();
          return null;
        });
  }

  /** Outside the heap and with its header, or Netty would make a copy for each client after all. */
  private ByteBuf encode(Published<Post> post, ByteBufAllocator allocator) {
    byte[] json = Outbound.event(post);
    ByteBuf frame =
        allocator.directBuffer(LONGEST_HEADER + json.length).writeByte(FINAL_TEXT_FRAME);
    if (json.length <= Character.MAX_VALUE) {
      frame.writeByte(TWO_BYTE_LENGTH).writeShort(json.length);
    } else {
      frame.writeByte(EIGHT_BYTE_LENGTH).writeLong(json.length);
    }
    add(frame.writeBytes(json).readableBytes());
    return frame;
  }
}
