package dev.troupe.verify.faults.load;

import dev.troupe.names.KeepAlive;
import dev.troupe.node.Node;
import dev.troupe.process.Behavior;
import dev.troupe.process.Context;
import dev.troupe.process.Down;
import dev.troupe.process.MailboxLimit;
import dev.troupe.process.Pid;
import dev.troupe.process.SpawnOptions;
import dev.troupe.topics.Event;
import dev.troupe.topics.Feed;
import dev.troupe.topics.From;
import dev.troupe.topics.Position;
import dev.troupe.topics.Reader;
import dev.troupe.topics.Subscribable;
import dev.troupe.topics.TopicKind;
import dev.troupe.topics.Update;
import dev.troupe.verify.faults.history.Fact;
import dev.troupe.verify.faults.history.Recorder;
import dev.troupe.verify.faults.load.Broadcasts.Post;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The subscribers of the {@link Broadcasts} on one node. Some stay for good. Others come for a few
 * seconds: from now, from where an earlier one left off, with a forged position, or with a limit.
 */
final class Listeners {
  /** What a listener is sent. */
  sealed interface Message {}

  record Heard(Event<Post> event) implements Message {}

  record Forwarded(Update<Post> update) implements Message {}

  record FindForwarder() implements Message {}

  record Leave() implements Message {}

  /** What a forwarder is sent. */
  sealed interface Forwarding {}

  record Follow(Pid<Message> reader) implements Forwarding {}

  record Unfollow(Pid<Message> reader) implements Forwarding {}

  record Fed(Update<Post> update) implements Forwarding {}

  private enum Way {
    DIRECT,
    /** With a mailbox that is smaller than a burst. */
    SLOW,
    /** Through a kept process on any node. */
    FORWARDED
  }

  /** More than one slice of a fan-out. */
  private static final int CROWD = 1_200;

  private static final MailboxLimit SMALL_MAILBOX = new MailboxLimit(64, 1 << 20);
  private static final long FAR_AHEAD = 1_000_000_000;

  private final Node node;
  private final Recorder recorder;
  private final Function<String, TopicKind<Post>> kindOf;
  private final KeepAlive<Forwarding> forwarders;
  private final Map<String, Position> leftOffAt = new ConcurrentHashMap<>();

  Listeners(Node node, Recorder recorder, Function<String, TopicKind<Post>> kindOf) {
    this.node = node;
    this.recorder = recorder;
    this.kindOf = kindOf;
    node.cluster().register(Forwarding.class, Forwarded.class);
    forwarders = node.keepAlive("forwarder", Forwarder::new);
  }

  void start(Pulse pulse) {
    for (int member = 0; member < CROWD; member++) {
      Behavior<Event<Post>> deaf = (_, _) -> {};
      topic(Broadcasts.QUIET).subscribe(node.spawn(deaf), From.now(), Function.identity());
    }
    for (String topic : Broadcasts.TOPICS) {
      listen(topic, Way.DIRECT, From.now(), false, null);
      listen(topic, Way.FORWARDED, From.now(), false, null);
    }
    listen("moving", Way.SLOW, From.now(), false, null);
    pulse.every(1_500, "listeners", this::visit);
  }

  private void visit() {
    String topic = Broadcasts.TOPICS.get(Pulse.draw(Broadcasts.TOPICS.size()));
    Way way = Pulse.draw(2) == 0 ? Way.DIRECT : Way.FORWARDED;
    Duration stay = Duration.ofMillis(Pulse.draw(12_000));
    Position known = leftOffAt.get(topic);
    var invented = From.after(new Position(ThreadLocalRandom.current().nextLong(), 0));
    switch (known == null ? 0 : Pulse.draw(8)) {
      case 0, 1 -> listen(topic, way, From.now(), false, stay);
      case 2 -> {
        var ahead = new Position(Objects.requireNonNull(known).epoch(), FAR_AHEAD);
        listen(topic, way, Pulse.draw(2) == 0 ? From.after(ahead) : invented, true, stay);
      }
      case 3 -> {
        var _ =
            topic(topic)
                .head()
                .thenAccept(
                    joinedAt -> listen(topic, way, invented.notBefore(joinedAt), true, stay));
      }
      default -> listen(topic, way, new From(known, null), false, stay);
    }
  }

  private void listen(String topic, Way way, From from, boolean forged, @Nullable Duration stay) {
    long id = recorder.newId();
    recorder.record(
        new Fact.Subscribing(
            id,
            topic,
            way.name().toLowerCase(Locale.ROOT),
            text(from.position()),
            forged,
            text(from.limit())));
    var options =
        way == Way.SLOW ? SpawnOptions.DEFAULT.withMailbox(SMALL_MAILBOX) : SpawnOptions.DEFAULT;
    Pid<Message> pid = node.spawn(new Listener(id, topic, way, from, stay), options);
    var _ =
        node.whenDown(pid)
            .thenAccept(reason -> recorder.record(new Fact.Unsubscribed(id, reason.toString())));
  }

  private Subscribable<Post> topic(String id) {
    return kindOf.apply(id).get(id);
  }

  private static String text(@Nullable Position position) {
    return Objects.toString(position, "");
  }

  private final class Listener implements Behavior<Message> {
    private final long id;
    private final String topic;
    private final Way way;
    private final From from;
    private final @Nullable Duration stay;
    private @Nullable Reader<Post> reader;
    private @Nullable Position position;

    Listener(long id, String topic, Way way, From from, @Nullable Duration stay) {
      this.id = id;
      this.topic = topic;
      this.way = way;
      this.from = from;
      this.stay = stay;
    }

    @Override
    public void onStart(Context<Message> self) {
      if (stay != null) {
        self.sendAfter(stay, new Leave());
      }
      if (way == Way.FORWARDED) {
        reader = kindOf.apply(topic).reader(self.pid(), Forwarded::new);
        reader.add(topic, from);
        self.continueWith(new FindForwarder());
      } else {
        topic(topic).subscribe(self.pid(), from, Heard::new);
      }
    }

    @Override
    public void onMessage(Context<Message> self, Message message) throws Exception {
      switch (message) {
        case Heard(var event) -> {
          record(event);
          if (way == Way.SLOW) {
            self.processes().sleep(Duration.ofMillis(2));
          }
        }
        case Forwarded(var update) -> Objects.requireNonNull(reader).onUpdate(update, this::record);
        case FindForwarder _ -> {
          self.monitor(forwarders.get(topic));
          forwarders.get(topic).send(new Follow(self.pid()));
        }
        case Leave _ -> leave(self);
      }
    }

    @Override
    public void onDown(Context<Message> self, Down down) throws Exception {
      Objects.requireNonNull(reader).suspendAll(down.reason(), this::record);
      self.sendAfter(Duration.ofMillis(200), new FindForwarder());
    }

    private void leave(Context<Message> self) {
      if (way == Way.FORWARDED) {
        forwarders.get(topic).offer(new Unfollow(self.pid()));
      }
      if (position != null) {
        leftOffAt.put(topic, position);
      }
      self.stop();
    }

    private void record(Event<Post> event) {
      switch (event) {
        case Event.Published<Post> it -> moveTo(it.position(), "Published", it.message().id());
        case Event.Live<Post> it -> moveTo(it.position(), "Live", 0);
        case Event.Gap<Post> it -> moveTo(it.position(), it.cause().name(), 0);
        case Event.Suspended<Post> _ -> recorder.record(new Fact.Told(id, "Suspended", "", 0));
      }
    }

    private void moveTo(Position next, String event, long post) {
      position = next;
      recorder.record(new Fact.Told(id, event, next.toString(), post));
    }
  }

  private final class Forwarder implements Behavior<Forwarding> {
    private final String topic;
    private final Set<Pid<Message>> readers = new LinkedHashSet<>();
    private @Nullable Feed feed;

    Forwarder(String topic) {
      this.topic = topic;
    }

    @Override
    public void onStart(Context<Forwarding> self) {
      feed = topic(topic).feed(self.pid(), Fed::new);
    }

    @Override
    public void onMessage(Context<Forwarding> self, Forwarding message) {
      switch (message) {
        case Follow(var reader) -> {
          readers.add(reader);
          Objects.requireNonNull(feed).repeatHead();
        }
        case Unfollow(var reader) -> readers.remove(reader);
        case Fed(var update) -> self.sendAll(readers, new Forwarded(update));
      }
    }
  }
}
