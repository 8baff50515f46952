package dev.troupe.tidewire.load;

import dev.troupe.tidewire.workload.Event;
import dev.troupe.tidewire.workload.Event.Fault;
import dev.troupe.tidewire.workload.Hosting;
import dev.troupe.tidewire.workload.Popularity;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Takes in the clients that one kill or drain sends to this node. Those of a drained node come one
 * by one, as it dismisses them. Those of a killed node all come 3 s later, when they notice.
 */
final class Arrival {
  /** A drained node has sent its clients away within so many seconds, if it ever will. */
  static final double LONGEST_DRAIN = 60;

  static final double RECONNECT_AFTER = 3;
  private static final Duration POLL = Duration.ofMillis(10);

  private final Crowd crowd;
  private final Stage stage;
  private final Hosting hosting;
  private final int move;
  private final Fault fault;
  private final Map<Route, SavedClients> logs = new HashMap<>();
  private final LongSet arrived = new LongOpenHashSet();
  private final Window window = new Window("Opening the sessions of displaced clients");

  Arrival(Crowd crowd, Hosting hosting, int move) {
    this.crowd = crowd;
    this.stage = crowd.stage();
    this.hosting = hosting;
    this.move = move;
    this.fault = hosting.moves().get(move).fault();
  }

  /** When the first clients come. */
  double begins() {
    return fault.at() + (fault instanceof Event.Kill ? RECONNECT_AFTER : 0);
  }

  /** Returns when all clients of these users have a session, or this node is drained in turn. */
  void run(int[] users, BooleanSupplier isDraining) throws IOException, InterruptedException {
    stage.clock().sleepUntil(fault.at());
    List<SavedClients> sources = new ArrayList<>();
    for (int node : fault.nodes()) {
      sources.add(log(new Route(move, node, stage.index())));
    }
    // Taking a crowd in takes seconds, which real clients do not need. The first must not wait.
    try (ExecutorService connector = Executors.newSingleThreadExecutor()) {
      List<Future<?>> connects = new ArrayList<>();
      takeInAll(
          sources,
          users,
          isDraining,
          client -> connects.add(connector.submit(() -> connect(client))));
      for (Future<?> connect : connects) {
        connect.get();
      }
    } catch (ExecutionException failure) {
      throw new IllegalStateException("Displaced clients could not connect", failure);
    }
    window.finish();
  }

  private Recorder connect(Recorder client) throws InterruptedException {
    window.run(() -> crowd.connect(client));
    return client;
  }

  private void takeInAll(
      List<SavedClients> sources, int[] users, BooleanSupplier isDraining, Consumer<Recorder> come)
      throws IOException, InterruptedException {
    boolean isLast = false;
    while (!isLast && !isDraining.getAsBoolean()) {
      Thread.sleep(POLL);
      isLast = stage.clock().seconds() >= deadline();
      for (SavedClients source : sources) {
        for (long client : source.readOn()) {
          come.accept(takeIn(Popularity.user(client), Popularity.device(client)));
        }
      }
      isLast |= sources.stream().allMatch(SavedClients::hasEnded);
      if (isLast) {
        for (long client : clientsOf(users).filter(this::isDisplaced).toArray()) {
          if (!arrived.contains(client)) {
            come.accept(takeIn(Popularity.user(client), Popularity.device(client)));
          }
        }
      }
    }
  }

  /** Those of the users that this node is to host, and those that may have been on a trip. */
  private LongStream clientsOf(int[] users) {
    LongStream planned =
        IntStream.of(users)
            .boxed()
            .flatMapToLong(
                user ->
                    IntStream.range(0, stage.world().sessions(user))
                        .mapToLong(device -> Popularity.session(user, device)));
    return LongStream.concat(planned, crowd.whereabouts().travellers());
  }

  private boolean isDisplaced(long client) {
    int user = Popularity.user(client);
    int device = Popularity.device(client);
    return crowd.whereabouts().movesBefore(user, device) <= move
        && fault.nodes().contains(crowd.whereabouts().nodeOf(user, device, move))
        && hosting.host(user, move + 1) == stage.index();
  }

  private double deadline() {
    return stage.workload().events(Event.Kill.class).stream()
        .filter(kill -> kill.at() >= fault.at() && kill.nodes().containsAll(fault.nodes()))
        .mapToDouble(kill -> kill.at() + RECONNECT_AFTER)
        .reduce(
            (fault instanceof Event.Degrade ? fault.until() : fault.at()) + LONGEST_DRAIN,
            Math::min);
  }

  private Recorder takeIn(int user, int device) throws IOException {
    arrived.add(Popularity.session(user, device));
    Recorder client = new Recorder(crowd, user, device);
    Set<Draft> posts = new LinkedHashSet<>();
    find(user, device, posts).ifPresentOrElse(client::resume, client::restoreNothing);
    // Others may have got these posts, so they must reach a ledger even if the positions are lost.
    crowd.add(client, List.copyOf(posts));
    return client;
  }

  /**
   * The state of a client on the last node that it may have connected to, if that has saved it. An
   * older one would make it fetch posts again. All open posts on the way are added to {@code
   * posts}.
   */
  private Optional<SavedClients.Saved> find(int user, int device, Set<Draft> posts)
      throws IOException {
    boolean isLatest = true;
    for (int earlier = move; earlier >= crowd.whereabouts().movesBefore(user, device); earlier--) {
      int from = crowd.whereabouts().nodeOf(user, device, earlier);
      if (hosting.moves().get(earlier).fault().nodes().contains(from)) {
        var route = new Route(earlier, from, hosting.host(user, earlier + 1));
        if (earlier < move && !logs.containsKey(route)) {
          log(route).readOn();
        }
        Optional<SavedClients.Saved> saved = log(route).take(user, device);
        saved.ifPresent(it -> posts.addAll(it.posts.values()));
        if (saved.isPresent() && saved.get().whole) {
          return isLatest ? saved : Optional.empty();
        }
        isLatest &= log(route).hasAll();
      }
    }
    return Optional.empty();
  }

  private SavedClients log(Route route) {
    long at = Math.round(hosting.moves().get(route.move()).fault().at() * 1e6);
    return logs.computeIfAbsent(route, _ -> new SavedClients(route.file(stage), at));
  }
}
