package dev.troupe.tidewire.training;

import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * What the server lives through whose cache is kept. The JVM keeps a profile only of code that has
 * run some hundreds of times, so each act is counted in requests, whatever the machine's speed.
 */
public final class Training {
  private static final int SERVERS = 4;
  private static final int TRAINED = 0;
  private static final int VICTIM = 3;

  /** In place of a server: the device keeps its connection, or does nothing at all. */
  private static final int STAY = -1;

  private static final int NOWHERE = -2;
  private static final Duration OUTLASTS_A_LEASE = Duration.ofSeconds(4);
  private static final int DEVICES = 600;
  private static final int USERS = 400;
  private static final int ROOMS_OF_USER = 8;
  private static final int ROOMS = 2000;
  private static final int TRIES = 100;
  private static final Duration BETWEEN_TRIES = Duration.ofMillis(200);

  /** Code that only a death runs becomes hot in one death of this size. */
  private static final String EAGER = "-XX:CompileThresholdScaling=0.1";

  /** The other servers would spend most of the time compiling. */
  private static final String QUICK = "-XX:TieredStopAtLevel=1";

  private interface Act {
    void by(int device) throws InterruptedException;
  }

  private final LoopbackServers servers;
  private final List<Chatter> devices;
  private final List<URI> urls = new ArrayList<>();

  private Training(LoopbackServers servers, HttpClient http) {
    this.servers = servers;
    var tokens = servers.tokens();
    devices =
        IntStream.range(0, DEVICES)
            .mapToObj(it -> new Chatter(http, tokens.sign(userOf(it), Duration.ofDays(1))))
            .toList();
  }

  /**
   * Makes {@code cache}, which takes the place of the others in its folder once it is whole.
   *
   * @param main has the command {@code serve}
   */
  public static void run(Class<?> main, Path cache, Consumer<String> progress)
      throws IOException, InterruptedException {
    Path draft = cache.resolveSibling(cache.getFileName() + ".part");
    Path folder = Files.createDirectories(cache.toAbsolutePath().getParent());
    if (!Files.isWritable(folder)) {
      throw new IllegalArgumentException("Cannot write " + cache + ". Train as its folder's owner");
    }
    HttpClient http = HttpClient.newBuilder().proxy(HttpClient.Builder.NO_PROXY).build();
    try (var servers = new LoopbackServers(main, SERVERS)) {
      new Training(servers, http).play(draft, progress);
      if (!Files.exists(draft)) {
        throw new IllegalStateException("The JVM has made no cache. " + servers.endOfLog(TRAINED));
      }
      try (var earlier = Files.newDirectoryStream(folder, "*.aot")) {
        for (Path stale : earlier) {
          Files.delete(stale);
        }
      }
      Files.move(draft, cache, StandardCopyOption.ATOMIC_MOVE);
    } finally {
      http.shutdownNow();
      Files.deleteIfExists(draft);
    }
  }

  private void play(Path draft, Consumer<String> progress)
      throws IOException, InterruptedException {
    progress.accept("Starting " + SERVERS + " servers on loopback ...");
    var starts =
        new ArrayList<>(List.of(servers.start(TRAINED, "-XX:AOTCacheOutput=" + draft, EAGER)));
    while (starts.size() < SERVERS) {
      starts.add(servers.start(starts.size(), QUICK));
    }
    starts.stream().map(CompletableFuture::join).forEach(urls::add);

    progress.accept("Joining and posting ...");
    all(device -> join(device, device % 2 == 0 ? TRAINED : VICTIM));
    all(device -> chat(device, device % 2 == 0 ? TRAINED : 1 + device % 3, 8));

    progress.accept("Pausing the server that is being trained ...");
    servers.signal(TRAINED, "STOP");
    all(device -> chat(device, device % 2 == 0 ? NOWHERE : 1 + device % 3, 3));
    Thread.sleep(OUTLASTS_A_LEASE);
    servers.signal(TRAINED, "CONT");
    all(device -> chat(device, device % 2 == 0 ? STAY : VICTIM, 3));

    progress.accept("Killing another ...");
    servers.signal(VICTIM, "STOP");
    all(device -> chat(device, device % 2 == 0 ? STAY : NOWHERE, 3));
    Thread.sleep(OUTLASTS_A_LEASE);
    servers.kill(VICTIM);
    all(device -> chat(device, TRAINED, 12));

    progress.accept("Bringing it back ...");
    CompletableFuture<URI> back = servers.start(VICTIM, QUICK);
    all(device -> chat(device, device % 3, 4));
    urls.set(VICTIM, back.join());
    all(device -> chat(device, device % SERVERS, 4));

    progress.accept("Draining, and writing the cache ...");
    devices.forEach(Chatter::close);
    servers.stop(TRAINED);
  }

  private void join(int device, int server) throws InterruptedException {
    Chatter chatter = devices.get(device);
    insist(() -> chatter.connect(urls.get(server)));
    for (int nth = 0; nth < ROOMS_OF_USER; nth++) {
      String room = roomOf(device, nth);
      insist(() -> chatter.ask("join", room));
    }
  }

  /** Mostly posts. A request may fail, as it does in service. */
  private void chat(int device, int server, int requests) throws InterruptedException {
    Chatter chatter = devices.get(device);
    var random = ThreadLocalRandom.current();
    for (int request = 0; request < requests && server != NOWHERE; request++) {
      if (server != STAY && (request % 4 == 0 || !chatter.isConnected())) {
        insist(() -> chatter.connect(urls.get(server)));
        chatter.watch(userOf(random.nextInt(DEVICES)));
      }
      String room = roomOf(device, random.nextInt(ROOMS_OF_USER));
      boolean hasWorked =
          switch (random.nextInt(40)) {
            case 0 -> chatter.ask("history", room);
            case 1 -> chatter.ask("members", room);
            case 2 -> chatter.ask("leave", room) && chatter.ask("join", room);
            default -> chatter.post(room, "word ".repeat(random.nextInt(1, 40)));
          };
      if (!hasWorked) {
        Thread.sleep(BETWEEN_TRIES);
      }
    }
  }

  private interface Attempt {
    boolean works() throws InterruptedException;
  }

  private void insist(Attempt attempt) throws InterruptedException {
    for (int tries = 1; !attempt.works(); tries++) {
      if (tries == TRIES) {
        throw new IllegalStateException(
            "The servers keep refusing their clients. " + servers.endOfLog(TRAINED));
      }
      Thread.sleep(BETWEEN_TRIES);
    }
  }

  private static void all(Act act) throws InterruptedException {
    List<Callable<Boolean>> parts =
        IntStream.range(0, DEVICES)
            .<Callable<Boolean>>mapToObj(
                device ->
                    () -> {
                      act.by(device);
                      return true;
                    })
            .toList();
    try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      for (Future<Boolean> part : threads.invokeAll(parts)) {
        if (part.state() == Future.State.FAILED) {
          throw new IllegalStateException(part.exceptionNow().getMessage(), part.exceptionNow());
        }
      }
    }
  }

  private static String userOf(int device) {
    return "user-" + device % USERS;
  }

  /** A user has one large room, one of middling size, and many that it shares with few. */
  private static String roomOf(int device, int nth) {
    int user = device % USERS;
    return switch (nth) {
      case 0 -> "hall-" + user % 5;
      case 1 -> "team-" + user % 47;
      default -> "room-" + (user * ROOMS_OF_USER + nth) % ROOMS;
    };
  }
}
