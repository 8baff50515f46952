package dev.troupe.node;

import dev.troupe.names.KeepAlive;
import dev.troupe.state.Kind;
import dev.troupe.state.SharedCounter;
import dev.troupe.state.SharedFlag;
import dev.troupe.state.SharedMap;
import dev.troupe.state.SharedRegister;
import dev.troupe.state.SharedSet;
import dev.troupe.state.State;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The application that wrote the folders in {@code src/test/resources/folders}, whose README says
 * how. It compiles against every build since format 2. The folders hold its records by their names.
 */
final class Theatre {
  record Account(String name, @Nullable Integer limit, @Nullable Boolean optedIn) {}

  record Seat(int row) {}

  record Vote(@Nullable Boolean yes) {}

  record Ticket(Seat seat, @Nullable Long price, Set<Vote> votes, Object extra) {}

  enum Colour {
    RED,
    GREEN
  }

  record Mixed(
      byte tiny,
      short small,
      int medium,
      long large,
      char letter,
      double real,
      boolean on,
      @Nullable Character initial,
      @Nullable Float ratio,
      @Nullable String text,
      @Nullable Colour colour,
      List<Integer> list,
      Map<Seat, Account> map,
      Optional<Long> maybe,
      @Nullable UUID id) {}

  static final Account NULLS = new Account("ada", null, null);
  static final Account ZEROS = new Account("ada", 0, false);
  static final Set<Vote> VOTES = Set.of(new Vote(null), new Vote(false), new Vote(true));
  static final Set<Ticket> TICKETS =
      Set.of(
          new Ticket(new Seat(1), null, VOTES, 7),
          new Ticket(new Seat(1), 0L, VOTES, 7),
          new Ticket(new Seat(0), 5L, Set.of(), 0L));
  static final Mixed FULL =
      new Mixed(
          (byte) 1,
          (short) -2,
          3,
          1L << 40,
          'x',
          1.5,
          true,
          '\0',
          0f,
          "é",
          Colour.GREEN,
          List.of(0, 7),
          Map.of(new Seat(0), NULLS, new Seat(300), ZEROS),
          Optional.of(0L),
          new UUID(1, 2));
  static final Mixed EMPTY =
      new Mixed(
          (byte) 0,
          (short) 0,
          0,
          0,
          '\0',
          0,
          false,
          null,
          null,
          null,
          null,
          List.of(),
          Map.of(),
          Optional.empty(),
          null);

  /** A row that is so long has an entry of its own in the store. The others are in its log. */
  static final String LONG_NAME = "ada".repeat(1_000);

  static final Duration PATIENCE = Duration.ofMinutes(2);

  final State state;

  Theatre(Node node) {
    state = node.state();
  }

  /** Founds a cluster in a folder, stores the data and stops. */
  public static void main(String[] arguments) throws InterruptedException {
    List<Node> nodes =
        IntStream.range(0, 3)
            .mapToObj(index -> builder(Path.of(arguments[0]), index, 21_000).founders(3).start())
            .toList();
    nodes.forEach(node -> node.awaitReady(PATIENCE));
    KeepAlive<String> ushers = nodes.stream().map(Theatre::ushers).toList().getFirst();
    List.of("runs", "stopped").forEach(id -> ushers.get(id).start().join());
    ushers.get("stopped").stop().join();
    var theatre = new Theatre(nodes.get(0));
    theatre.write();
    new Theatre(nodes.get(1)).writeMore();
    ushers.get("runs").send("seat them");
    while (!theatre.state.flag("ushered").read().join()) {
      Thread.sleep(10);
    }
    close(nodes);
  }

  /** All at once, so that none waits for a majority that has gone. */
  static void close(List<Node> nodes) {
    nodes.stream()
        .map(node -> CompletableFuture.runAsync(node::close, Thread::startVirtualThread))
        .toList()
        .forEach(CompletableFuture::join);
  }

  static NodeBuilder builder(Path folder, int index, int port) {
    return withoutClasses(folder, index, port).messages(Account.class, Ticket.class, Mixed.class);
  }

  static NodeBuilder withoutClasses(Path folder, int index, int port) {
    return Node.builder()
        .name("n" + index)
        .cluster("theatre")
        .address("127.0.0.1:" + (port + index))
        .seeds(
            IntStream.range(0, 3).mapToObj(i -> "127.0.0.1:" + (port + i)).toArray(String[]::new))
        .dataFolder(folder.resolve("n" + index))
        .insecurePlaintext()
        .set("shards", "8")
        .set("workers", "2");
  }

  /** Kept processes, whose rows have stamps and whose removals leave fences. */
  static KeepAlive<String> ushers(Node node) {
    return node.keepAlive(
        "usher",
        _ ->
            (_, _) -> {
              var theatre = new Theatre(node);
              theatre.seated().at(new Seat(1)).set(ZEROS).join();
              theatre.seated().at(new Seat(1)).set(NULLS).join();
              theatre.seated().at(new Seat(2)).set(ZEROS).join();
              theatre.seated().remove(new Seat(2)).join();
              theatre.state.flag("ushered").enable().join();
            });
  }

  <T> SharedSet<T> set(String key, Class<T> type) {
    return state.set(key, type);
  }

  <T> SharedRegister<T> register(String key, Class<T> type) {
    return state.register(key, type);
  }

  SharedCounter counter(String key) {
    return state.counter(key);
  }

  SharedMap<Seat, SharedCounter, Long> sales() {
    return state.map("sales", Seat.class, Kind.counter());
  }

  SharedMap<Seat, SharedRegister<Account>, Set<Account>> seated() {
    return state.map("seated", Seat.class, Kind.register(Account.class));
  }

  SharedMap<Vote, SharedSet<Seat>, Set<Seat>> voters() {
    return state.map("voters", Vote.class, Kind.set(Seat.class));
  }

  SharedMap<Seat, SharedFlag, Boolean> lights() {
    return state.map("lights", Seat.class, Kind.flag());
  }

  private void write() {
    register("nulls", Account.class).set(NULLS).join();
    register("zeros", Account.class).set(ZEROS).join();
    register("full", Mixed.class).set(EMPTY).join();
    register("full", Mixed.class).set(FULL).join();
    register("empty", Mixed.class).set(EMPTY).join();
    register("text", String.class).set("é😀").join();
    set("votes", Vote.class).addAll(VOTES).join();
    set("tickets", Ticket.class).addAll(TICKETS).join();
    set("seats", Seat.class).addAll(IntStream.range(0, 5).mapToObj(Seat::new).toList()).join();
    set("seats", Seat.class).add(new Seat(1)).join();
    set("long", Account.class).add(new Account(LONG_NAME, null, false)).join();
    set("long", Account.class).add(new Account(LONG_NAME, 7, null)).join();
    set("numbers", Integer.class).addAll(List.of(0, 1, 2)).join();
    set("colours", Colour.class).add(Colour.RED).join();
    set("words", String.class).addAll(List.of("stays", "goes")).join();
    voters().at(new Vote(null)).addAll(List.of(new Seat(1), new Seat(2))).join();
    voters().at(new Vote(false)).add(new Seat(3)).join();
    lights().at(new Seat(1)).enable().join();
    sales().at(new Seat(1)).add(10).join();
    sales().at(new Seat(2)).add(20).join();
    counter("visits").add(5).join();
    counter("visits").add(-2).join();
  }

  private void writeMore() {
    set("seats", Seat.class).remove(new Seat(4)).join();
    set("long", Account.class).remove(new Account(LONG_NAME, 7, null)).join();
    set("words", String.class).remove("goes").join();
    sales().at(new Seat(1)).add(1).join();
    sales().at(new Seat(2)).reset().join();
    sales().at(new Seat(2)).add(7).join();
    counter("visits").add(100).join();
  }
}
