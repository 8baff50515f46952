package dev.troupe.tidewire.load;

import dev.troupe.process.CallFailedException;
import dev.troupe.process.Reason;
import dev.troupe.tidewire.workload.World;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The clients on this node. Each user has a fixed number of seats, with one recorder on each. */
final class Crowd {
  /** A replaced session makes no more requests, and gets this long for its last answers. */
  private static final long RETIRE_AFTER_MILLIS = 1000;

  private final Stage stage;
  private final World world;
  private final SlowReceivers slowReceivers;
  private final Requests requests;

  /** By a user's first node, and then by its place there. Most rows are never needed. */
  private final AtomicReferenceArray<Recorder[][]> seats;

  private final IntArrayList users = new IntArrayList();

  /** Recorders on no seat: about to replace another, or replaced and not yet closed. */
  private final Set<Recorder> unseated = ConcurrentHashMap.newKeySet();

  private final AtomicInteger signingIn = new AtomicInteger();
  private volatile boolean over;

  Crowd(Stage stage, SlowReceivers slowReceivers) {
    this.stage = stage;
    this.world = stage.world();
    this.slowReceivers = slowReceivers;
    this.requests = new Requests(stage);
    this.seats = new AtomicReferenceArray<>(stage.workload().nodes());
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

  boolean isOver() {
    return over;
  }

  /** Opens all sessions of these users, and returns once they run. They sign in by themselves. */
  void admit(int[] newcomers) throws InterruptedException {
    Window window = new Window("Opening sessions");
    for (int user : newcomers) {
      Recorder[] recorders = new Recorder[world.sessions(user)];
      Arrays.setAll(recorders, seat -> recorder(user, seat));
      seat(user, recorders);
      for (Recorder recorder : recorders) {
        window.run(() -> stage.chat().open(recorder));
      }
    }
    window.finish();
  }

  /** A random session of a user, unless it is not here yet. */
  @Nullable Recorder sessionOf(int user, RandomGenerator random) {
    Recorder[][] row = seats.get(world.home(user));
    Recorder[] recorders = row == null ? null : row[user / seats.length()];
    Recorder recorder = recorders == null ? null : recorders[random.nextInt(recorders.length)];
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

  /** Opens a session that takes over the seat of another once it has signed in. */
  void replace(Recorder old) {
    Recorder successor = recorder(old.userNumber(), old.seatNumber());
    unseated.add(successor);
    open(successor);
  }

  void onFirstSignIn(Recorder recorder) {
    signingIn.decrementAndGet();
    if (unseated.contains(recorder)) {
      Recorder old = swapIn(recorder);
      later(RETIRE_AFTER_MILLIS, old::close);
    }
  }

  void onClosed(Recorder recorder) {
    unseated.remove(recorder);
  }

  /** As a real client would, one whose session was given up connects again after a while. */
  void reopenLater(Recorder recorder) {
    later(Math.round(stage.workload().restartLimit().within() * 1000), () -> open(recorder));
  }

  /** Sessions that have never signed in. */
  int signingIn() {
    return signingIn.get();
  }

  /** Whether every seat has exactly one session, and all its rooms are live. */
  boolean isSettled() {
    return signingIn.get() == 0 && unseated.isEmpty() && stage.witness().waiting() == 0;
  }

  /** The watchers who are wrong about how many sessions their user has. */
  Stream<Recorder> misinformed() {
    return seated()
        .filter(recorder -> recorder.seatNumber() == 0)
        .filter(
            recorder ->
                world.watchedBy(recorder.userNumber()).stream()
                    .anyMatch(watched -> world.sessions(watched) != recorder.watchedSessions()));
  }

  long size() {
    return seated().count();
  }

  void closeAll() {
    all().forEach(Recorder::close);
  }

  /** From now on the recorders ignore their sessions. */
  void stopRecording() {
    over = true;
  }

  /** Enters all that is open in the ledger, once the last turn of a recorder has ended. */
  void finish() {
    all().forEach(Recorder::finish);
    requests.giveUp();
  }

  private Recorder recorder(int user, int seat) {
    signingIn.incrementAndGet();
    return new Recorder(this, user, seat, slowReceivers.includes(user, seat));
  }

  private void open(Recorder recorder) {
    stage
        .chat()
        .open(recorder)
        .whenComplete(
            (_, failure) -> {
              // A real client's socket is closed. A start that is late may be ended after it has
              // signed in.
              if (failure != null) {
                recorder.onFailure(
                    failure.getCause() instanceof CallFailedException refusal
                        ? refusal.reason()
                        : Reason.Crashed.by(failure),
                    false);
              }
            });
  }

  private synchronized void seat(int user, Recorder[] recorders) {
    if (seats.get(world.home(user)) == null) {
      seats.set(world.home(user), new Recorder[stage.workload().usersPerNode()][]);
    }
    seats.get(world.home(user))[user / seats.length()] = recorders;
    users.add(user);
  }

  private synchronized Recorder swapIn(Recorder successor) {
    int user = successor.userNumber();
    Recorder[] recorders = seats.get(world.home(user))[user / seats.length()];
    Recorder old = recorders[successor.seatNumber()];
    recorders[successor.seatNumber()] = successor;
    unseated.add(old);
    unseated.remove(successor);
    return old;
  }

  private Stream<Recorder> all() {
    return Stream.concat(seated(), unseated.stream());
  }

  private Stream<Recorder> seated() {
    return Stream.iterate(0, node -> node < seats.length(), node -> node + 1)
        .map(seats::get)
        .filter(Objects::nonNull)
        .flatMap(Arrays::stream)
        .filter(Objects::nonNull)
        .flatMap(Arrays::stream);
  }

  private void later(long millis, Runnable action) {
    if (!over) {
      CompletableFuture.delayedExecutor(millis, TimeUnit.MILLISECONDS).execute(action);
    }
  }
}
