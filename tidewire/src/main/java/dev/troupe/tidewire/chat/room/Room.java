package dev.troupe.tidewire.chat.room;

import dev.troupe.names.KeepAliveOptions;
import dev.troupe.node.Node;
import dev.troupe.process.Behavior;
import dev.troupe.process.Context;
import dev.troupe.process.Reason;
import dev.troupe.process.TypeName;
import dev.troupe.tidewire.chat.Hooks;
import dev.troupe.tidewire.chat.Notice;
import dev.troupe.tidewire.chat.Notice.Answer;
import dev.troupe.tidewire.chat.Notice.Refusal;
import dev.troupe.tidewire.chat.Notice.Refused;
import dev.troupe.tidewire.chat.Post;
import dev.troupe.tidewire.chat.Rejections;
import dev.troupe.topics.Durability;
import dev.troupe.topics.EntityTopics;
import dev.troupe.topics.Numbering;
import dev.troupe.topics.Publisher;
import dev.troupe.topics.Receipt;
import dev.troupe.topics.Reviser;
import dev.troupe.topics.Ticket;
import dev.troupe.topics.TopicLimits;
import java.time.Duration;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Puts a room's posts in order. It keeps only the requests that are under way, whose senders try
 * again, so it may crash, move or be passivated.
 */
public final class Room implements Behavior<Room.Command> {
  /** Whoever sends one has made sure that it is allowed, but for the check of a new post. */
  @TypeName("dev.troupe.tidewire.chat.Room$Command")
  public sealed interface Command {}

  /** A post whose session has found its author to be a member. */
  @TypeName("dev.troupe.tidewire.chat.Room$Publish")
  public record Publish(Post post, Ticket ticket) implements Command {}

  @TypeName("dev.troupe.tidewire.chat.Room$Edit")
  record Edit(long number, Post post, Ticket ticket) implements Command {}

  @TypeName("dev.troupe.tidewire.chat.Room$Delete")
  public record Delete(List<Long> numbers, Ticket ticket) implements Command {}

  @TypeName("dev.troupe.tidewire.chat.Room$Erase")
  public record Erase(long turn, Ticket ticket) implements Command {}

  /** Refuses the posts that are being checked: one author's, or with null all. */
  @TypeName("dev.troupe.tidewire.chat.Room$DropUnchecked")
  public record DropUnchecked(@Nullable String author, Ticket ticket) implements Command {}

  @TypeName("dev.troupe.tidewire.chat.Room$Keep")
  public record Keep(TopicLimits limits, long turn, Ticket ticket) implements Command {}

  public static final String KIND = "room";
  public static final Duration KEEP_POSTS = Duration.ofHours(1);
  private static final Numbering NUMBERING = Numbering.FROM_TIME_OF_DAY;
  private static final Duration PASSIVATE_AFTER = Duration.ofMinutes(15);

  /**
   * A retry without a position may be sent for so long, and take as long to arrive. A topic keeps a
   * key for both, and 15 s more for the queues of the session and its own.
   */
  public static final Duration KEYS_IN_MEMORY = Duration.ofSeconds(20);

  public static final Duration KEYS_ON_DISK = Duration.ofSeconds(60);

  /** Of a room that has no limit of its own. */
  private static final long MOST_BYTES_KEPT = 1L << 30;

  private final Publisher<Post> topic;
  private final Hooks hooks;
  private final boolean isDurable;

  /** Null if the hooks check no posts. */
  private final @Nullable Moderator moderator;

  private @Nullable PostChecks checks;
  private @Nullable Reviser<Post> reviser;
  private @Nullable Turn turn;

  private Room(Publisher<Post> topic, Hooks hooks, boolean isDurable, Moderator moderator) {
    this.topic = topic;
    this.hooks = hooks;
    this.isDurable = isDurable;
    this.moderator = moderator.isOn() ? moderator : null;
  }

  /** With zero for {@code keepPosts} they are only in memory, and with null kept as by default. */
  public static EntityTopics<Command, Post> declare(
      Node node,
      Hooks hooks,
      Moderator moderator,
      KeepAliveOptions shared,
      @Nullable Duration keepPosts) {
    KeepAliveOptions options = shared.withIdleTimeout(PASSIVATE_AFTER).withStartOnDemand();
    boolean isDurable = isDurable(keepPosts);
    Function<Publisher<Post>, Room> factory = topic -> new Room(topic, hooks, isDurable, moderator);
    return isDurable
        ? node.durableTopics(KIND, Post.class, factory, options, durability(keepPosts))
        : node.entityTopics(KIND, Post.class, factory, options, NUMBERING);
  }

  public static boolean isDurable(@Nullable Duration keepPosts) {
    return keepPosts == null || !keepPosts.isZero();
  }

  private static Durability durability(@Nullable Duration keepPosts) {
    Durability kept = Durability.DEFAULT.withBytes(MOST_BYTES_KEPT).withNumbering(NUMBERING);
    return keepPosts == null ? kept.withAgeOfAtLeast(KEEP_POSTS) : kept.withAge(keepPosts);
  }

  /** What the client is told of its post. */
  public static Answer answer(long tag, Receipt receipt) {
    return switch (receipt) {
      case Receipt.Accepted(var position, boolean repeat) ->
          new Notice.Accepted(tag, position, repeat);
      case Receipt.Overloaded(long millis) -> new Refused(tag, Refusal.OVERLOADED, millis);
      case Receipt.Rejected it when it.equals(Receipt.TOO_LATE) ->
          new Refused(tag, Refusal.TOO_LATE);
      case Receipt.Rejected it when it.equals(Reviser.GONE) ->
          new Refused(tag, Refusal.NO_SUCH_POST);
      case Receipt.Rejected(var why) when why.equals(Rejections.UNAVAILABLE) ->
          new Refused(tag, Refusal.UNAVAILABLE);
      case Receipt.Rejected it ->
          Rejections.reasonIn(it)
              .<Answer>map(reason -> new Notice.Forbidden(tag, reason))
              .orElseGet(() -> new Refused(tag, Refusal.FORBIDDEN));
      case Receipt.Unconfirmed _ -> new Notice.Unconfirmed(tag, Reason.TIMEOUT);
    };
  }

  @Override
  public void onMessage(Context<Command> self, Command command) {
    switch (command) {
      case Publish request -> check(self, request);
      case Edit(long number, var post, var ticket) -> reviser(self).replace(number, post, ticket);
      case Delete(var numbers, var ticket) -> reviser(self).withdraw(numbers, ticket);
      case Erase(long claimed, var ticket) -> {
        if (turn().take(claimed, ticket, topic)) {
          reviser(self).clear(ticket);
        }
      }
      case DropUnchecked(var author, var ticket) -> {
        if (checks != null) {
          checks.refuseAllOf(author);
        }
        topic.reject(ticket, Reviser.GONE.why()); // Once all that has passed is on disk.
      }
      case Keep(var limits, long claimed, var ticket) -> {
        if (turn().take(claimed, ticket, topic)) {
          reviser(self).keep(limits, ticket);
        }
      }
    }
  }

  private Turn turn() {
    if (turn == null) {
      turn = new Turn();
    }
    return turn;
  }

  private Reviser<Post> reviser(Context<Command> self) {
    if (reviser == null) {
      reviser = topic.reviser(self, Post.NONE);
    }
    return reviser;
  }

  private void check(Context<Command> self, Publish request) {
    if (moderator == null) {
      publish(request);
      return;
    }
    if (checks == null) {
      checks = new PostChecks(self, topic, moderator, this::publish);
    }
    checks.add(request);
  }

  private Receipt publish(Publish request) {
    Receipt receipt = topic.publish(request.post(), request.ticket());
    if (!isDurable && receipt instanceof Receipt.Accepted accepted && !accepted.repeat()) {
      hooks.onPublished(topic.id(), accepted.position(), request.post());
    }
    return receipt;
  }
}
