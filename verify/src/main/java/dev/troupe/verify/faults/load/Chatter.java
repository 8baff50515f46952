package dev.troupe.verify.faults.load;

import static dev.troupe.verify.faults.load.Pulse.draw;

import dev.troupe.tidewire.gateway.Tokens;
import dev.troupe.verify.faults.history.Recorder;
import java.net.URI;
import java.net.http.HttpClient;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The load for the main job: a person who posts to two rooms, through any node that will do. */
public final class Chatter {
  private static final int SEATS = 18;
  private static final int USERS = 12;
  private static final int ROOMS = 6;

  /** These have a user each, mostly listen, and change nodes often, so that their users move. */
  private static final int WANDERERS = 18;

  final int seat;
  final String name;
  final List<String> rooms;

  /** A join that was confirmed is never sent again, so a lost membership shows as silence. */
  final Set<String> joined = ConcurrentHashMap.newKeySet();

  private final String token;
  private final List<URI> gateways;
  private final HttpClient http;
  private final Recorder recorder;
  private @Nullable ChatConnection connection;
  private long steps;

  private Chatter(int seat, Tokens tokens, List<URI> gateways, HttpClient http, Recorder recorder) {
    this.seat = seat;
    this.gateways = gateways;
    this.http = http;
    this.recorder = recorder;
    int user = isWanderer() ? seat - SEATS + USERS : seat % USERS;
    name = users().get(user);
    token = tokens.sign(name, Duration.ofDays(365));
    rooms =
        List.of("room" + user % ROOMS, "room" + (user + 1 + user / ROOMS % (ROOMS - 1)) % ROOMS);
  }

  /** Starts them all, for as long as the JVM lives. Some users have two connections. */
  public static void startAll(List<URI> gateways, Tokens tokens, Recorder recorder, Load load) {
    HttpClient http = HttpClient.newBuilder().executor(Runnable::run).build();
    for (int seat = 0; seat < SEATS + (load.basic() ? 0 : WANDERERS); seat++) {
      var chatter = new Chatter(seat, tokens, gateways, http, recorder);
      new Pulse(recorder, 1)
          .every(
              chatter.isWanderer() ? 500 : 100,
              "chatter " + seat,
              () -> chatter.step(load.slowdown()));
    }
  }

  static List<String> users() {
    return IntStream.range(0, USERS + WANDERERS).mapToObj(user -> "user" + user).toList();
  }

  /** Whether it turns to another node at this step. */
  boolean feelsLikeAChange() {
    return draw(isWanderer() ? 20 : 1_000) == 0;
  }

  private boolean isWanderer() {
    return seat >= SEATS;
  }

  /**
   * A slowdown thins out only the load. The check's deadlines stay as they are, so a client that
   * has dialled a machine which does not run must try the next, and join its rooms, as soon as
   * ever.
   */
  private void step(int slowdown) {
    boolean isLoadDue = steps++ % slowdown == 0;
    if (connection == null || !connection.step(isLoadDue)) {
      connection = new ChatConnection(this, recorder);
      connection.open(http, gateways.get(draw(gateways.size())), token);
    }
  }
}
