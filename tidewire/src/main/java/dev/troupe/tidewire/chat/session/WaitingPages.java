package dev.troupe.tidewire.chat.session;

import dev.troupe.process.HeapShare;
import dev.troupe.tidewire.chat.Notice;
import dev.troupe.tidewire.chat.Notice.Answer;
import dev.troupe.tidewire.chat.Post;
import dev.troupe.topics.Event;
import java.util.Collection;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * Holds the pages of history, members, marks and conversations that wait for their sessions' turns,
 * or for their clients. Beyond its budget the oldest are dropped, so clients that stall lose only
 * their own. Thread-safe.
 */
public final class WaitingPages {
  public static final long MOST_BYTES = Math.min(64 << 20, HeapShare.APPLICATION.bytes() / 3);

  /** About what the objects around a post's text weigh. */
  private static final int BYTES_OF_A_POST = 512;

  private static final int BYTES_OF_A_NAME = 48;

  /** What some pages hold. Thousands may share one list of members, which counts once. */
  private static final class Contents {
    final long bytes;
    int pages;

    Contents(long bytes) {
      this.bytes = bytes;
    }
  }

  private final SequencedMap<Long, Answer> pages = new LinkedHashMap<>();
  private final Map<Object, Contents> contents = new IdentityHashMap<>();
  private long bytes;
  private long lastNumber;

  /** Returns the number to take it by. */
  synchronized long add(Answer page) {
    Contents its = contents.computeIfAbsent(contentsOf(page), _ -> new Contents(weightOf(page)));
    bytes += BYTES_OF_A_POST + (its.pages++ == 0 ? its.bytes : 0);
    while (bytes > MOST_BYTES && !pages.isEmpty()) {
      release(pages.pollFirstEntry().getValue());
    }
    pages.put(++lastNumber, page);
    return lastNumber;
  }

  /** If it was dropped, this gives the refusal of its request. */
  synchronized Answer take(long number, long tag) {
    if (!(pages.remove(number) instanceof Answer page)) {
      return new Notice.Refused(tag, Notice.Refusal.OVERLOADED);
    }
    release(page);
    return page;
  }

  private void release(Answer page) {
    bytes -= BYTES_OF_A_POST;
    if (contents.get(contentsOf(page)) instanceof Contents its && --its.pages == 0) {
      contents.remove(contentsOf(page));
      bytes -= its.bytes;
    }
  }

  private static Object contentsOf(Answer page) {
    return page instanceof Notice.Members members ? members.users() : page;
  }

  private static long weightOf(Answer page) {
    return switch (page) {
      case Notice.History it -> it.posts().stream().mapToLong(WaitingPages::weightOf).sum();
      case Notice.Conversations it ->
          it.conversations().stream().mapToLong(each -> weightOf(each.last())).sum();
      case Notice.Members it -> weightOf(it.users());
      case Notice.Reads it -> 2 * weightOf(it.marks().keySet());
      default -> 0;
    };
  }

  private static long weightOf(Event.@Nullable Published<Post> post) {
    return BYTES_OF_A_POST + (post == null ? 0 : 2L * post.message().length());
  }

  private static long weightOf(Collection<String> names) {
    return names.stream().mapToLong(name -> BYTES_OF_A_NAME + 2L * name.length()).sum();
  }
}
