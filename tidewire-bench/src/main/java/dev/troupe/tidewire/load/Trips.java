package dev.troupe.tidewire.load;

import dev.troupe.tidewire.ledger.Cause;
import dev.troupe.tidewire.ledger.Entry.Answer;
import dev.troupe.tidewire.ledger.Entry.Setback;
import dev.troupe.tidewire.load.Route.Line;
import dev.troupe.tidewire.load.Whereabouts.Trip;
import dev.troupe.tidewire.workload.Hosting;
import dev.troupe.tidewire.workload.Popularity;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Takes the clients that this node sends away or refuses to other nodes, and takes in theirs. A
 * client brings its positions and the time of its sign-in's first attempt, and its open posts
 * follow it. The node that the {@link Hosting} names for its user goes on drawing its posts, and
 * passes them on, so the load stays that of the workload.
 *
 * <p>Invariant: a client is on one node or in one log, and each node that is to host its user has
 * been sent its last trip.
 */
final class Trips {
  private static final Duration POLL = Duration.ofMillis(20);

  /** Most runs have no trips, and should not pay for looking. */
  private static final Duration IDLE_POLL = Duration.ofMillis(100);

  /** A new post may be ahead of its client. It waits or is passed on so often. */
  private static final int MOST_STEPS = 100;

  private static final int JOINED_WITHIN_SECONDS = 11;

  private final Crowd crowd;
  private final Stage stage;
  private final Hosting hosting;
  private final Whereabouts whereabouts;
  private final IntFunction<ClientLog> logTo;
  private final long since;
  private final Map<Long, CompletableFuture<Answer>> joins = new ConcurrentHashMap<>();
  private final AtomicLong joinsAsked = new AtomicLong();

  /**
   * With the log that goes to each node, for a start of this one that takes what is sent since so
   * many microseconds.
   */
  Trips(Crowd crowd, Hosting hosting, IntFunction<ClientLog> logTo, long since) {
    this.crowd = crowd;
    this.stage = crowd.stage();
    this.whereabouts = crowd.whereabouts();
    this.hosting = hosting;
    this.logTo = logTo;
    this.since = since;
  }

  /** Sends a client that has no session on its way. The caller holds its lock, and retires it. */
  void send(Recorder client, Trip trip) {
    long id = Popularity.session(client.userNumber(), client.device());
    Lines lines = went(id, trip);
    client.packInto(lines);
    logTo.apply(trip.node()).append(lines.bytes());
    whereabouts.note(id, trip);
    IntStream.rangeClosed(hosting.movesBy(trip.at() / 1e6), hosting.moves().size())
        .map(moves -> hosting.host(client.userNumber(), moves))
        .distinct()
        .filter(host -> host != trip.node())
        .forEach(host -> logTo.apply(host).append(went(id, trip).bytes()));
  }

  /** Has a client that is away make a post, unless it is another node's turn to draw those. */
  void say(int user, int device, int room, long textSeed) {
    if (whereabouts.isAway(user, device)
        && hosting.host(user, hosting.movesBy(stage.clock().seconds())) == stage.index()) {
      onSay(user, device, room, textSeed, MOST_STEPS);
    }
  }

  /** Sends an open post after its client, which is away. */
  void follow(Draft post, Setback setback) {
    long client = Popularity.session(post.user(), post.device());
    Lines lines = begin().post(post);
    long inDoubt = setback.inDoubt() ? 1 : 0;
    lines.add(
        Line.GO_ON,
        client,
        post.tag(),
        inDoubt,
        setback.first().ordinal(),
        setback.cause().ordinal());
    sendAfter(post.user(), post.device(), lines);
  }

  /** Has a client that is away join a room. */
  CompletableFuture<Answer> join(int user, int device, int room) {
    long number = joinsAsked.incrementAndGet();
    var answer = new CompletableFuture<Answer>();
    joins.put(number, answer);
    long client = Popularity.session(user, device);
    sendAfter(user, device, begin().add(Line.JOIN, client, room, stage.index(), number, 0));
    return answer
        .completeOnTimeout(Answer.NONE, JOINED_WITHIN_SECONDS, TimeUnit.SECONDS)
        .whenComplete((_, _) -> joins.remove(number));
  }

  /** Reads what all starts of all nodes send here, until it is interrupted. */
  void receive() throws IOException, InterruptedException {
    List<Source> sources = new ArrayList<>();
    for (int node = 0; node < stage.workload().nodesEver(); node++) {
      for (int end = 0; end <= hosting.moves().size(); end++) {
        if (end == hosting.moves().size()
            || hosting.moves().get(end).fault().nodes().contains(node)) {
          sources.add(new Source(Route.ofTrips(end, node, stage.index())));
        }
      }
    }
    while (true) {
      for (Source source : sources) {
        source.log.readOn();
      }
      Thread.sleep(whereabouts.isEmpty() ? IDLE_POLL : POLL);
    }
  }

  /** A post is due when its client hears of it, since the way there is the benchmark's own. */
  private void onSay(int user, int device, int room, long textSeed, int steps) {
    if (crowd.client(user, device) instanceof Recorder poster) {
      String text = Payloads.text(stage.workload().payloadBytes(), textSeed);
      crowd.posts().post(poster, room, stage.clock().micros(), text, textSeed);
    } else if (steps > 0) {
      long client = Popularity.session(user, device);
      sendAfter(user, device, begin().add(Line.SAY, client, room, textSeed, steps - 1, 0));
    }
  }

  private void onJoin(int user, int device, int room, int asker, long number) {
    crowd
        .requests()
        .joinUnlessIn(crowd.client(user, device), room)
        .thenAccept(
            answer ->
                logTo
                    .apply(asker)
                    .append(begin().add(Line.JOINED, 0, number, answer.ordinal(), 0, 0).bytes()));
  }

  private void sendAfter(int user, int device, Lines lines) {
    logTo.apply(whereabouts.nodeNow(user, device)).append(lines.bytes());
  }

  private Lines went(long client, Trip trip) {
    return begin().add(Line.WENT, client, trip.node(), trip.number(), trip.failures(), trip.at());
  }

  private Lines begin() {
    return new Lines().add(Line.SENT, 0, stage.clock().micros(), 0, 0, 0);
  }

  /** The log from one start of one node. */
  private final class Source implements SavedClients.Listener {
    private final SavedClients log;

    /** Whether the present lines were for an earlier start of this node. */
    private boolean isOld;

    Source(Route route) {
      log = new SavedClients(route.file(stage), 0, this);
    }

    @Override
    public void onLine(Line kind, long client, long[] numbers) {
      int user = Popularity.user(client);
      int device = Popularity.device(client);
      if (kind == Line.SENT) {
        isOld = numbers[0] < since;
      } else if (kind == Line.WENT) {
        whereabouts.note(
            client, new Trip((int) numbers[0], (int) numbers[1], (int) numbers[2], numbers[3]));
      } else {
        SavedClients.Saved saved = log.take(user, device).orElse(null);
        if (!isOld && !crowd.isOver()) {
          carryOut(kind, user, device, numbers, saved);
        }
      }
    }

    private void carryOut(
        Line kind, int user, int device, long[] numbers, SavedClients.@Nullable Saved saved) {
      switch (kind) {
        case CAME -> {
          var recorder = new Recorder(crowd, user, device);
          recorder.unpack(Objects.requireNonNull(saved), numbers);
          crowd.add(recorder, List.of());
          crowd.connectOrRetry(recorder);
        }
        case GO_ON -> {
          Answer first = Answer.values()[(int) numbers[2]];
          var setback = new Setback(true, numbers[1] == 1, first, Cause.values()[(int) numbers[3]]);
          Objects.requireNonNull(saved)
              .posts
              .values()
              .forEach(post -> crowd.posts().resume(post, setback));
        }
        case SAY -> onSay(user, device, (int) numbers[0], numbers[1], (int) numbers[2]);
        case JOIN -> onJoin(user, device, (int) numbers[0], (int) numbers[1], numbers[2]);
        case JOINED -> {
          if (joins.get(numbers[0]) instanceof CompletableFuture<Answer> asked) {
            asked.complete(Answer.values()[(int) numbers[1]]);
          }
        }
        default -> throw new IllegalArgumentException("No trip has the line " + kind);
      }
    }
  }
}
