package dev.troupe.node;

import static dev.troupe.node.Theatre.PATIENCE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.troupe.names.KeepAlive;
import dev.troupe.node.Theatre.Account;
import dev.troupe.node.Theatre.Colour;
import dev.troupe.node.Theatre.Mixed;
import dev.troupe.node.Theatre.Seat;
import dev.troupe.node.Theatre.Ticket;
import dev.troupe.node.Theatre.Vote;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What an earlier build has stored opens whole. Never write these folders again. */
@Timeout(300)
class OldFoldersTest {
  @TempDir private Path folder;
  private final int port = ThreadLocalRandom.current().nextInt(10_000, 30_000);
  private final List<Node> nodes = new ArrayList<>();
  private final List<KeepAlive<String>> ushers = new ArrayList<>();

  @ParameterizedTest(name = "format {0} of {1}")
  @CsvSource({
    "2, 653a2c09,",
    "3, 682275ac,",
    "3, fd9fed19,",
    "3, aaeeff05, before-3be63e8f",
    "3, aa747f3a,",
    "4, fbe8a185,",
    "5, 823ce348,",
    "6, 54a85b3e,",
    "7, 3cbd999b,",
    "8, b09d7e51,",
    "9, 9946d3e8,"
  })
  void everyValueIsReadBackAndCanBeChanged(int format, String commit, @Nullable String writtenBy)
      throws IOException {
    OldFolders.unpack(commit, folder);
    assertThat(OldFolders.formatOf(folder.resolve("n0"))).isEqualTo(format);

    start(writtenBy);
    nodes.forEach(node -> assertAsWritten(new Theatre(node)));
    change(new Theatre(nodes.getLast()));
    assertOnlyOneUsherRuns();
    stop();
    assertThat(OldFolders.formatOf(folder.resolve("n0"))).isEqualTo(Upgrade.FORMAT);

    start(writtenBy);
    assertChanged(new Theatre(nodes.getFirst()));
    assertOnlyOneUsherRuns();
  }

  private static void assertAsWritten(Theatre it) {
    assertThat(it.register("nulls", Account.class).read().join()).containsExactly(Theatre.NULLS);
    assertThat(it.register("zeros", Account.class).read().join()).containsExactly(Theatre.ZEROS);
    assertThat(it.register("full", Mixed.class).read().join()).containsExactly(Theatre.FULL);
    assertThat(it.register("empty", Mixed.class).read().join()).containsExactly(Theatre.EMPTY);
    assertThat(it.register("text", String.class).read().join()).containsExactly("é😀");
    assertThat(it.set("votes", Vote.class).read().join()).isEqualTo(Theatre.VOTES);
    assertThat(it.set("tickets", Ticket.class).read().join()).isEqualTo(Theatre.TICKETS);
    assertThat(Theatre.TICKETS)
        .allMatch(one -> it.set("tickets", Ticket.class).contains(one).join());
    var firstSeats = it.set("seats", Seat.class).page(2).join().items();
    assertThat(it.set("seats", Seat.class).page(firstSeats.getLast(), 9).join().items())
        .doesNotContainAnyElementsOf(firstSeats)
        .hasSize(2);
    assertThat(it.set("seats", Seat.class).read().join()).isEqualTo(seats(0, 1, 2, 3));
    assertThat(it.set("numbers", Integer.class).read().join()).isEqualTo(Set.of(0, 1, 2));
    assertThat(it.set("colours", Colour.class).read().join()).containsExactly(Colour.RED);
    assertThat(it.set("words", String.class).read().join()).containsExactly("stays");
    assertThat(it.voters().read().join())
        .isEqualTo(Map.of(new Vote(null), seats(1, 2), new Vote(false), seats(3)));
    assertThat(it.lights().read().join()).isEqualTo(Map.of(new Seat(1), true));
    assertThat(it.sales().read().join()).isEqualTo(Map.of(new Seat(1), 11L, new Seat(2), 7L));
    assertThat(it.counter("visits").read().join()).isEqualTo(103);
    assertThat(it.seated().read().join()).isEqualTo(Map.of(new Seat(1), Set.of(Theatre.NULLS)));
    var told = new CompletableFuture<Set<Account>>();
    try (var _ = it.seated().at(new Seat(1)).subscribe(told::complete)) {
      assertThat(told).succeedsWithin(PATIENCE).isEqualTo(Set.of(Theatre.NULLS));
    }
    assertThat(it.set("long", Account.class).read().join())
        .containsExactly(new Account(Theatre.LONG_NAME, null, false));
  }

  private static void change(Theatre it) {
    it.set("votes", Vote.class).remove(new Vote(false)).join();
    it.set("seats", Seat.class).remove(new Seat(1)).join();
    it.voters().at(new Vote(null)).remove(new Seat(2)).join();
    it.lights().at(new Seat(1)).disable().join();
    it.sales().at(new Seat(1)).reset().join();
    it.sales().at(new Seat(2)).add(1).join();
    it.seated().at(new Seat(1)).set(Theatre.ZEROS).join();
  }

  private static void assertChanged(Theatre it) {
    assertThat(it.set("votes", Vote.class).read().join())
        .containsExactlyInAnyOrder(new Vote(null), new Vote(true));
    assertThat(it.set("seats", Seat.class).read().join()).isEqualTo(seats(0, 2, 3));
    assertThat(it.voters().read().join())
        .isEqualTo(Map.of(new Vote(null), seats(1), new Vote(false), seats(3)));
    assertThat(it.lights().read().join()).isEmpty();
    assertThat(it.sales().read().join()).isEqualTo(Map.of(new Seat(2), 8L));
    assertThat(it.seated().read().join()).isEqualTo(Map.of(new Seat(1), Set.of(Theatre.ZEROS)));
    assertThat(it.register("nulls", Account.class).read().join()).containsExactly(Theatre.NULLS);
  }

  private static Set<Seat> seats(Integer... rows) {
    return Set.copyOf(List.of(rows).stream().map(Seat::new).toList());
  }

  private void assertOnlyOneUsherRuns() {
    await()
        .atMost(PATIENCE)
        .during(Duration.ofMillis(500))
        .untilAsserted(
            () ->
                assertThat(ushers.stream().flatMap(kind -> kind.localIds(9).join().stream()))
                    .containsExactly("runs"));
  }

  private void start(@Nullable String writtenBy) {
    for (int index = 0; index < 3; index++) {
      NodeBuilder builder = Theatre.builder(folder, index, port);
      nodes.add((writtenBy == null ? builder : builder.set("written-by", writtenBy)).start());
      ushers.add(Theatre.ushers(nodes.getLast()));
    }
    nodes.forEach(node -> node.awaitReady(PATIENCE));
  }

  @AfterEach
  void stop() {
    Theatre.close(nodes);
    nodes.clear();
    ushers.clear();
  }
}
