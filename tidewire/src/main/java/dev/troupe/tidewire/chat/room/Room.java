package dev.troupe.tidewire.chat.room;

import dev.troupe.names.KeepAliveOptions;
import dev.troupe.names.Kept;
import dev.troupe.node.Node;
import dev.troupe.process.Behavior;
import dev.troupe.process.Context;
import dev.troupe.process.Pid;
import dev.troupe.process.Reason;
import dev.troupe.process.TypeName;
import dev.troupe.tidewire.chat.Hooks;
import dev.troupe.tidewire.chat.Notice;
import dev.troupe.tidewire.chat.Notice.Answer;
import dev.troupe.tidewire.chat.Notice.Refusal;
import dev.troupe.tidewire.chat.Notice.Refused;
import dev.troupe.tidewire.chat.Post;
import dev.troupe.tidewire.chat.Rejections;
import dev.troupe.tidewire.chat.closure.Closures;
import dev.troupe.tidewire.stays.Stays;
import dev.troupe.tidewire.stays.Version;
import dev.troupe.topics.Durability;
import dev.troupe.topics.EntityTopics;
import dev.troupe.topics.Key;
import dev.troupe.topics.Numbering;
import dev.troupe.topics.Publisher;
import dev.troupe.topics.Receipt;
import dev.troupe.topics.Reviser;
import dev.troupe.topics.Ticket;
import dev.troupe.topics.TopicLimits;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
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

  /** A request that brings a text or takes one away, and so passes the {@link Doorway}. */
  interface Text {
    Post post();

    /** Null if it comes from the deployment. */
    @Nullable Standing standing();

    Ticket ticket();

    /** Whose request it is. */
    default String user() {
      return standing() instanceof Standing it ? it.user() : post().author();
    }
  }

  /** A new post. Its {@link Standing} lies in its fields, which any release can skip. */
  @TypeName("dev.troupe.tidewire.chat.Room$Publish")
  public record Publish(Post post, @Nullable Version member, long foundAt, Ticket ticket)
      implements Command, Text {
    /** The deployment has no {@code standing}. */
    public static Publish of(Post post, @Nullable Standing standing, Ticket ticket) {
      return standing == null
          ? new Publish(post, null, 0, ticket)
          : new Publish(post, standing.version(), standing.foundAt(), ticket);
    }

    @Override
    public @Nullable Standing standing() {
      return member == null ? null : new Standing(post.author(), member, foundAt);
    }
  }

  /** {@code form} is what {@link Reviser#replaceIfUnchanged} takes, or 0 from a node of 0.1.0. */
  @TypeName("dev.troupe.tidewire.chat.Room$Edit")
  record Edit(
      long number,
      Post post,
      String editor,
      @Nullable Version member,
      long foundAt,
      Ticket ticket,
      long form)
      implements Command, Text {
    static Edit of(long number, long form, Post post, @Nullable Standing standing, Ticket ticket) {
      return standing == null
          ? new Edit(number, post, "", null, 0, ticket, form)
          : new Edit(
              number, post, standing.user(), standing.version(), standing.foundAt(), ticket, form);
    }

    @Override
    public @Nullable Standing standing() {
      return member == null ? null : new Standing(editor, member, foundAt);
    }
  }

  @TypeName("dev.troupe.tidewire.chat.Room$Delete")
  public record Delete(
      List<Long> numbers, String deleter, @Nullable Version member, long foundAt, Ticket ticket)
      implements Command, Text {
    /** One that has no {@link Standing}, and so need not pass the doorway. */
    public Delete(List<Long> numbers, Ticket ticket) {
      this(numbers, "", null, 0, ticket);
    }

    static Delete of(long number, @Nullable Standing standing, Ticket ticket) {
      return standing == null
          ? new Delete(List.of(number), ticket)
          : new Delete(
              List.of(number), standing.user(), standing.version(), standing.foundAt(), ticket);
    }

    @Override
    public Post post() {
      return new Post(deleter, "", 0);
    }

    @Override
    public @Nullable Standing standing() {
      return member == null ? null : new Standing(deleter, member, foundAt);
    }
  }

  @TypeName("dev.troupe.tidewire.chat.Room$Erase")
  public record Erase(long turn, Ticket ticket) implements Command {}

  /**
   * Says that a user has been removed, or with null that no waiting post may appear. The answer is
   * {@link Reviser#GONE}, and comes once all that has passed before is on disk.
   */
  @TypeName("dev.troupe.tidewire.chat.Room$DropUnchecked")
  public record DropUnchecked(@Nullable String author, Ticket ticket) implements Command {}

  @TypeName("dev.troupe.tidewire.chat.Room$Keep")
  public record Keep(TopicLimits limits, long turn, Ticket ticket) implements Command {}

  /** The room's own word that a slow check of this user's post has ended. */
  @TypeName("dev.troupe.tidewire.chat.Room$Checked")
  record Checked(String user) implements Command {}

  /** What a node's rooms share. {@code records} reads a user's record. */
  public record Parts(
      Node node,
      Hooks hooks,
      boolean isDurable,
      Moderator moderator,
      Closures closures,
      Function<String, CompletableFuture<Stays>> records) {}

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
  private final Parts parts;
  private final long startedAt;
  private @Nullable Doorway doorway;
  private @Nullable Reviser<Post> reviser;
  private @Nullable Turn turn;

  private Room(Publisher<Post> topic, Parts parts) {
    this.topic = topic;
    this.parts = parts;
    startedAt = parts.node().nanoTime();
  }

  /** With null for {@code keepPosts}, durable posts are kept as by default. */
  public static EntityTopics<Command, Post> declare(
      Parts parts, KeepAliveOptions shared, @Nullable Duration keepPosts) {
    KeepAliveOptions options = shared.withIdleTimeout(PASSIVATE_AFTER).withStartOnDemand();
    Function<Publisher<Post>, Room> factory = topic -> new Room(topic, parts);
    return parts.isDurable()
        ? parts.node().durableTopics(KIND, Post.class, factory, options, durability(keepPosts))
        : parts.node().entityTopics(KIND, Post.class, factory, options, NUMBERING);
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
      case Receipt.Rejected it
          when it.equals(Reviser.CHANGED) || it.why().equals(Rejections.UNAVAILABLE) ->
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
      case Publish request -> doorway(self).add(request);
      case Edit request -> doorway(self).add(request);
      case Checked(var user) -> doorway(self).onChecked(user);
      case Delete request when request.member() != null -> doorway(self).add(request);
      case Delete request -> enter(self, request, request.ticket());
      case Erase(long claimed, var ticket) -> {
        if (turn().take(claimed, ticket, topic)) {
          reviser(self).clear(ticket);
        }
      }
      case DropUnchecked(var author, var ticket) -> {
        if (author == null) {
          doorway(self).clear();
        } else {
          doorway(self).doubt(author);
        }
        if (reviser == null) {
          topic.reject(ticket, Reviser.GONE.why());
        } else {
          reviser.withdraw(List.of(), ticket); // It follows the edits that wait there.
        }
      }
      case Keep(var limits, long claimed, var ticket) -> {
        if (turn().take(claimed, ticket, topic)) {
          reviser(self).keep(limits, ticket);
        }
      }
    }
  }

  @Override
  public void onStop(Context<Command> self, Reason reason) {
    if (doorway != null && reason.equals(Kept.MOVED)) {
      doorway.refuseAll(Rejections.UNAVAILABLE);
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

  private Doorway doorway(Context<Command> self) {
    if (doorway == null) {
      Pid<Command> room = self.pid();
      doorway =
          new Doorway(
              self,
              topic,
              parts,
              startedAt,
              (text, ticket) -> enter(self, text, ticket),
              user -> room.send(new Checked(user)));
    }
    return doorway;
  }

  private void enter(Context<Command> self, Text text, Ticket ticket) {
    if (text instanceof Edit edit && edit.form() == 0) {
      reviser(self).replace(edit.number(), edit.post(), ticket);
    } else if (text instanceof Edit edit) {
      reviser(self).replaceIfUnchanged(edit.number(), edit.form(), edit.post(), ticket);
    } else if (text instanceof Delete delete) {
      reviser(self).withdraw(delete.numbers(), ticket);
    } else if (topic.publish(text.post(), ticket) instanceof Receipt.Accepted accepted) {
      if (!parts.isDurable() && !accepted.repeat()) {
        parts.hooks().onPublished(topic.id(), accepted.position(), text.post());
      }
      if (parts.moderator().isOn() && ticket.key() instanceof Key key) {
        parts.moderator().onPublished(topic.id(), key);
      }
    }
  }
}
