package dev.troupe.tidewire.load;

import dev.troupe.process.CallFailedException;
import dev.troupe.process.Reason;
import dev.troupe.tidewire.chat.Notice;
import dev.troupe.tidewire.ledger.Cause;
import dev.troupe.tidewire.workload.World;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The clients on this node. Each user has a fixed number of devices, with one recorder for each.
 */
final class Crowd {
  private static final int SAVERS = 8;
  private static final int SAVED_AT_ONCE = 256;

  /**
   * The session of a connection that was dropped lingers for so long, and gives its last answers.
   */
  private static final Duration LINGER = Duration.ofSeconds(1);

  private static final Duration CLOSE_EVERY = Duration.ofMillis(10);

  private record Lingering(Recorder recorder, long untilNanos) {}

  private final Stage stage;
  private final World world;
  private final SlowReceivers slowReceivers;
  private final Requests requests;
  private final OpenPosts posts;
  private final PresenceProbe presenceProbe = new PresenceProbe(this);
  private final Whereabouts whereabouts;

  /** By a user's first node, and then by its place there. Most rows are never needed. */
  private final AtomicReferenceArray<Recorder[][]> clients;

  private final Queue<Lingering> lingering = new ConcurrentLinkedQueue<>();
  private final IntArrayList users = new IntArrayList();
  private final AtomicInteger size = new AtomicInteger();
  private volatile @Nullable Departure departure;

  /** Null during the set-up, and for clients with sockets, which need not leave their process. */
  private volatile @Nullable Trips trips;

  private volatile boolean over;

  Crowd(Stage stage, SlowReceivers slowReceivers) {
    this.stage = stage;
    this.world = stage.world();
    this.slowReceivers = slowReceivers;
    this.whereabouts = new Whereabouts(stage);
    this.requests = new Requests(stage);
    this.posts = new OpenPosts(this);
    this.clients = new AtomicReferenceArray<>(stage.workload().nodes());
  }

  Stage stage() {
    return stage;
  }

  SlowReceivers slowReceivers() {
    return slowReceivers;
  }

  Requests requests() {
    return requests;
  }

  OpenPosts posts() {
    return posts;
  }

  PresenceProbe presenceProbe() {
    return presenceProbe;
  }

  Whereabouts whereabouts() {
    return whereabouts;
  }

  /** From now on clients heed their node's refusals, and go to other nodes in this way. */
  void travelBy(Trips trips) {
    this.trips = trips;
  }

  /** Null unless this client is on another node, and can be reached there. */
  @Nullable Trips wayTo(int user, int device) {
    return whereabouts.isAway(user, device) && client(user, device) == null ? trips : null;
  }

  boolean isOver() {
    return over;
  }

  /** Opens all sessions of these new users, and returns once they run. */
  void admit(int[] newcomers) throws InterruptedException {
    Window window = new Window("Opening sessions");
    for (int user : newcomers) {
      for (int device = 0; device < world.sessions(user); device++) {
        Recorder recorder = stage.access().newClient(this, user, device);
        add(recorder, List.of());
        window.run(() -> connect(recorder));
      }
    }
    window.finish();
  }

  /** A client is on this node from now on. Its posts wait until it has {@link #connect}ed. */
  void add(Recorder recorder, List<Draft> brought) {
    put(recorder);
    size.incrementAndGet();
    // Before it is enrolled, which says that all of it is saved.
    brought.forEach(post -> posts.resume(post, OpenPosts.OF_THE_DISPLACED));
    Departure leaving = departure;
    if (leaving != null) {
      leaving.enrol(recorder);
    }
  }

  /** Starts a client's session, which signs in by itself, unless the node refuses it. */
  CompletableFuture<?> connect(Recorder recorder) {
    synchronized (recorder) {
      if (recorder.isRetired()) {
        return CompletableFuture.completedFuture(null);
      }
      recorder.signingIn();
    }
    if (trips != null && !stage.chat().takesSignIns()) {
      return tryElsewhereLater(recorder);
    }
    return recorder.open();
  }

  /** The same, and a session that cannot start is tried again later. */
  void connectOrRetry(Recorder recorder) {
    connect(recorder)
        .exceptionally(
            failure -> {
              recorder.onFailure(reason(failure), false);
              return null;
            });
  }

  /** One client, unless it has not come yet or has gone. */
  @Nullable Recorder client(int user, int device) {
    Recorder recorder = latest(user, device);
    if (recorder == null || !recorder.isRetired()) {
      return recorder;
    }
    synchronized (recorder) { // It may be in the middle of being replaced.
      Recorder successor = latest(user, device);
      return successor == recorder ? null : successor;
    }
  }

  /** A random client of a user, if that one is here. */
  @Nullable Recorder clientOf(int user, RandomGenerator random) {
    return client(user, drawDevice(user, random));
  }

  int drawDevice(int user, RandomGenerator random) {
    return random.nextInt(world.sessions(user));
  }

  /** A random client of a user, if that one is here and has signed in. */
  @Nullable Recorder sessionOf(int user, RandomGenerator random) {
    Recorder recorder = clientOf(user, random);
    return recorder != null && recorder.hasSignedIn() ? recorder : null;
  }

  @Nullable Recorder anySession(RandomGenerator random) {
    int user;
    synchronized (this) {
      if (users.isEmpty()) {
        return null;
      }
      user = users.getInt(random.nextInt(users.size()));
    }
    return sessionOf(user, random);
  }

  /** The client signs in again with its positions, while its old connection lingers. */
  void reconnect(Recorder old) {
    replace(old, () -> lingering.add(new Lingering(old, System.nanoTime() + LINGER.toNanos())));
  }

  /** Closes the old connections until the run is over. A timer for each would cost a wake-up. */
  void closeLingering() throws InterruptedException {
    while (!over) {
      Thread.sleep(CLOSE_EVERY);
      while (lingering.peek() instanceof Lingering(var old, long until)
          && System.nanoTime() - until >= 0) {
        lingering.remove();
        old.close();
      }
    }
  }

  /** The client's connection is closed, and then it signs in again with its positions. */
  void drop(Recorder old) {
    replace(old, old::close);
  }

  private void replace(Recorder old, Runnable closeOld) {
    if (succeed(old) instanceof Recorder successor) {
      closeOld.run();
      connectOrRetry(successor);
    }
  }

  private @Nullable Recorder succeed(Recorder old) {
    synchronized (old) {
      if (old.isRetired() || over) {
        return null;
      }
      Recorder successor = old.succeed();
      put(successor);
      return successor;
    }
  }

  /** As a real client would, one whose session was given up connects again after a while. */
  void reconnectLater(Recorder recorder) {
    later(Math.round(stage.workload().restartLimit().within() * 1000), () -> reconnect(recorder));
  }

  void onAnswer(Notice.Answer answer) {
    if (!over && !posts.onAnswer(answer)) {
      requests.onAnswer(answer);
    }
  }

  /**
   * From now on all that a client needs on its next node is saved there. The saving is spread over
   * so many seconds, since in one burst it would take all cores and delay the node's posts.
   */
  void prepare(Departure leaving, double seconds) throws InterruptedException {
    departure = leaving;
    stage.witness().backUpTo(leaving);
    posts.saveTo(leaving);
    List<Stream<Recorder[]>> batches = new ArrayList<>();
    for (Recorder[][] row : rows().toList()) {
      for (int from = 0; from < row.length; from += SAVED_AT_ONCE) {
        batches.add(Arrays.stream(row, from, Math.min(row.length, from + SAVED_AT_ONCE)));
      }
    }
    double began = stage.clock().seconds();
    List<CompletableFuture<Void>> saved = new ArrayList<>();
    // On a node whose cores are full, one thread does not get through a million clients in time.
    try (ExecutorService savers = Executors.newFixedThreadPool(SAVERS)) {
      for (Stream<Recorder[]> batch : batches) {
        stage.clock().sleepUntil(began + seconds * saved.size() / batches.size());
        saved.add(CompletableFuture.runAsync(() -> in(batch).forEach(leaving::enrol), savers));
      }
    }
    saved.forEach(CompletableFuture::join);
    leaving.enrolledAll();
  }

  /** Sends a client to the node that the workload has for it. Without one, this is a signal. */
  void onDismissed(Recorder recorder) {
    if (departure instanceof Departure leaving) {
      handOver(recorder, leaving::departed);
    } else {
      onSentAway(recorder, Cause.DISMISSED);
    }
  }

  /** The client closes, and its next sign-in is timed from now. */
  void onSentAway(Recorder recorder, Cause cause) {
    recorder.ifRecording(() -> recorder.interrupted(cause));
    if (succeed(recorder) instanceof Recorder successor) {
      recorder.close();
      var _ = tryElsewhereLater(successor);
    }
  }

  /** Completes when its backoff is over. */
  private CompletableFuture<?> tryElsewhereLater(Recorder client) {
    long backoff = whereabouts.backoffMillis(client.userNumber(), client.device());
    later(backoff, () -> tryElsewhere(client));
    return new CompletableFuture<Boolean>().completeOnTimeout(true, backoff, TimeUnit.MILLISECONDS);
  }

  /** A node that is about to go has but one way out, or a client could come back twice. */
  private void tryElsewhere(Recorder client) {
    if (departure instanceof Departure leaving) {
      Consumer<Recorder> enrol = leaving::enrol; // The saving may not have come to it yet.
      handOver(client, enrol.andThen(leaving::departed));
    } else if (trips instanceof Trips way
        && whereabouts.next(client.userNumber(), client.device(), stage.index()).orElse(null)
            instanceof Whereabouts.Trip trip) {
      handOver(client, _ -> way.send(client, trip));
    } else {
      connectOrRetry(client);
    }
  }

  private void handOver(Recorder client, Consumer<Recorder> send) {
    synchronized (client) {
      if (!client.isRetired()) {
        send.accept(client);
        client.depart();
        size.decrementAndGet();
        client.close();
      }
    }
  }

  boolean isEmpty() {
    return size.get() == 0;
  }

  /** Whether every client is live in all its rooms. */
  boolean isSettled() {
    return stage.witness().waiting() == 0;
  }

  /** The watchers who are wrong about how many sessions their user has. */
  Stream<Recorder> misinformed() {
    return all()
        .filter(recorder -> recorder.device() == 0)
        .filter(
            recorder ->
                world.watchedBy(recorder.userNumber()).stream()
                    .anyMatch(watched -> world.sessions(watched) != recorder.watchedSessions()));
  }

  /** The clients that are here. */
  Stream<Recorder> all() {
    return in(rows().flatMap(Arrays::stream));
  }

  private Stream<Recorder[][]> rows() {
    return IntStream.range(0, clients.length()).mapToObj(clients::get).filter(Objects::nonNull);
  }

  private Stream<Recorder> in(Stream<Recorder[]> devicesOfUsers) {
    return devicesOfUsers
        .filter(Objects::nonNull)
        .flatMap(Arrays::stream)
        .filter(Objects::nonNull)
        .map(recorder -> client(recorder.userNumber(), recorder.device()))
        .filter(Objects::nonNull);
  }

  /** From now on the recorders ignore their sessions. */
  void stopRecording() {
    over = true;
  }

  /** Enters all that is open in the ledger. */
  void finish() {
    all().forEach(Recorder::finish);
    posts.giveUp();
    requests.finish();
  }

  void later(long millis, Runnable action) {
    Runnable unlessOver =
        () -> {
          if (!over) {
            action.run();
          }
        };
    CompletableFuture.delayedExecutor(millis, TimeUnit.MILLISECONDS, Runnable::run)
        .execute(unlessOver);
  }

  /** It may be retired. */
  @Nullable Recorder latest(int user, int device) {
    Recorder[][] row = clients.get(world.home(user));
    Recorder[] devices = row == null ? null : row[user / clients.length()];
    return devices == null ? null : devices[device];
  }

  private synchronized void put(Recorder recorder) {
    int user = recorder.userNumber();
    Recorder[][] row = clients.get(world.home(user));
    if (row == null) {
      row = new Recorder[stage.workload().usersPerNode()][];
      clients.set(world.home(user), row);
    }
    if (row[user / clients.length()] == null) {
      row[user / clients.length()] = new Recorder[world.sessions(user)];
      users.add(user);
    }
    row[user / clients.length()][recorder.device()] = recorder;
  }

  private static Reason reason(Throwable failure) {
    return failure.getCause() instanceof CallFailedException refusal
        ? refusal.reason()
        : Reason.Crashed.by(failure);
  }
}
