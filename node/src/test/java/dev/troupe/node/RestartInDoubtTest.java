package dev.troupe.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.SoftAssertions.assertSoftly;
import static org.awaitility.Awaitility.await;

import dev.troupe.node.admin.Endpoint;
import dev.troupe.node.admin.Json;
import dev.troupe.node.fixture.InJvmCluster;
import dev.troupe.node.inspect.Risk;
import dev.troupe.node.inspect.Status;
import dev.troupe.node.inspect.Vitals;
import dev.troupe.state.SharedFlag;
import dev.troupe.state.State;
import dev.troupe.topics.Durability;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.Proxy;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * L10. An orderly restart neither begins nor ends a node's doubt about its disk. Nor may a drain
 * end it (L11), and {@code down} counts it (D25).
 */
class RestartInDoubtTest {
  private static final Duration PATIENCE = Duration.ofSeconds(40);

  private final InJvmCluster nodes = new InJvmCluster();

  @TempDir Path folder;

  @AfterEach
  void stopAll() {
    nodes.close();
  }

  /** The two that are away and the one that has lost its store may have had a write alone. */
  @Test
  void anAgreedReadStaysUnsureAfterTheRestartOfANodeWhoseStoreWasSetAside() throws IOException {
    nodes.init(folder, 7);
    IntStream.range(0, 7).forEach(i -> nodes.add(start(i)));
    nodes.awaitReady(PATIENCE);
    List<Integer> bystanders = members(false);
    List<Integer> voters = members(true);
    int damaged = voters.getFirst();
    List<String> steady = voters.stream().skip(1).map(i -> "n" + i).toList();
    State state = nodes.get(voters.getLast()).state();
    SharedFlag flag =
        IntStream.range(0, 1000)
            .mapToObj(i -> "order/" + i)
            .filter(key -> steady.containsAll(state.homes(key)))
            .map(state::flag)
            .findFirst()
            .orElseThrow();
    bystanders.forEach(i -> nodes.get(i).close());

    restart(damaged);
    await().atMost(PATIENCE).until(() -> isSure(flag));

    nodes.get(damaged).close();
    Files.delete(dataOf(damaged).resolve("state/CURRENT"));
    restart(damaged);
    restart(damaged);

    await().during(Duration.ofSeconds(3)).until(() -> !isSure(flag));
    assertSoftly(
        softly -> {
          softly
              .assertThat(riskOfDown(bystanders, voters.getLast()))
              .as("D25")
              .contains("MAY BE LOST", "n" + damaged);
          softly
              .assertThatThrownBy(() -> nodes.get(damaged).leave().get(30, TimeUnit.SECONDS))
              .as("L11")
              .hasMessageContaining("cannot vouch for its disk");
        });

    bystanders.forEach(this::restart);
    await().atMost(PATIENCE).until(() -> isSure(flag));
    assertThat(nodes.get(damaged).leave()).succeedsWithin(PATIENCE);
  }

  /** D50. While a member is away, the old start is not excused. */
  @Test
  void theRiskOfDownCountsADiskThatWasGivenUpBefore() {
    nodes.init(folder, 7);
    IntStream.range(0, 7).forEach(i -> nodes.add(start(i)));
    nodes.awaitReady(PATIENCE);
    List<Integer> bystanders = members(false);
    List<Integer> voters = members(true);
    int replaced = voters.getFirst();
    int witness = voters.getLast();
    String earlier = nodes.get(replaced).cluster().self().id().toString();
    nodes.get(bystanders.getFirst()).close();
    nodes.get(replaced).close();
    nodes.set(replaced, start(replaced, folder.resolve("empty")));
    nodes.get(replaced).awaitReady(PATIENCE);
    await().atMost(PATIENCE).until(() -> listsOneAndSixVouch(ask(witness, "status", Status.class)));
    nodes.get(bystanders.getLast()).close();

    assertThat(nodes.get(witness).declareDown(earlier)).succeedsWithin(PATIENCE);

    await()
        .atMost(PATIENCE)
        .ignoreExceptions()
        .untilAsserted(
            () -> assertThat(riskOfDown(bystanders, witness)).contains("SUCH WRITES MAY BE LOST"));
  }

  /** D51. All nodes run, but the lost disk and any two in doubt may have had a write alone. */
  @Test
  void aRefusedLeaveNamesTheLostDiskAndSucceedsOnceThatIsGivenUp() throws IOException {
    nodes.init(folder, 5);
    IntStream.range(0, 5).forEach(i -> nodes.add(start(i)));
    nodes.awaitReady(PATIENCE);
    assertThat(nodes.get(1).state().flag("order").enable().retrying(PATIENCE))
        .succeedsWithin(PATIENCE);
    String earlier = restartAllInDoubtWithTheFirstStoreLost();
    Node leaver = nodes.getLast();
    SharedFlag flag = nodes.get(1).state().flag("order");

    assertThatThrownBy(() -> leaver.leave().get(30, TimeUnit.SECONDS))
        .hasMessageContainingAll("cannot vouch for its disk", "[" + earlier + "]");
    assertThat(isSure(flag)).isFalse();
    awaitAdviceToGiveUp(earlier);

    assertThat(leaver.declareDown(earlier)).succeedsWithin(PATIENCE);
    await().atMost(PATIENCE).until(() -> isSure(flag));
    assertThat(leaver.leave()).succeedsWithin(PATIENCE);
    await().atMost(PATIENCE).ignoreExceptions().until(() -> flag.read().join());
  }

  /** D1161. */
  @Test
  void statusNamesTheLostDiskAlsoIfADurableKindIsDeclared() throws IOException {
    nodes.init(folder, 5);
    IntStream.range(0, 5).forEach(i -> nodes.add(start(i)));
    nodes.awaitReady(PATIENCE);
    assertThat(nodes.get(1).state().flag("order").enable().retrying(PATIENCE))
        .succeedsWithin(PATIENCE);
    String earlier = restartAllInDoubtWithTheFirstStoreLost();
    nodes.forEach(node -> node.durableTopics("news", String.class, Durability.DEFAULT));
    await()
        .atMost(PATIENCE)
        .until(() -> nodes.get(1).cluster().view().orElseThrow().logs().limits().size() == 5);

    awaitAdviceToGiveUp(earlier);
  }

  /** Returns the id of the start whose store is lost. */
  private String restartAllInDoubtWithTheFirstStoreLost() throws IOException {
    String earlier = nodes.getFirst().cluster().self().id().toString();
    stopAll();
    Files.move(dataOf(0).resolve("state"), folder.resolve("lost"));
    for (int i = 0; i < 5; i++) {
      Files.deleteIfExists(dataOf(i).resolve("vouched")); // It is in doubt, as after a crash.
      nodes.set(i, start(i));
    }
    nodes.awaitReady(PATIENCE);
    return earlier;
  }

  private void awaitAdviceToGiveUp(String earlier) {
    await()
        .atMost(PATIENCE)
        .untilAsserted(
            () ->
                assertThat(ask(1, "status", Status.class).problems())
                    .as("S414")
                    .anyMatch(it -> it.contains("'bin/troupe down " + earlier + "'")));
  }

  private static boolean listsOneAndSixVouch(Status status) {
    return status.removed().size() == 1
        && status.members().stream()
                .filter(row -> row.vitals() instanceof Vitals vitals && !vitals.diskInDoubt())
                .count()
            == 6;
  }

  private static boolean isSure(SharedFlag flag) {
    return flag.readAgreed().thenApply(read -> read.byAllHomes()).exceptionally(_ -> false).join();
  }

  private List<Integer> members(boolean voting) {
    return ask(0, "status", Status.class).members().stream()
        .filter(member -> member.voter() == voting)
        .map(member -> Integer.parseInt(member.name().substring(1)))
        .toList();
  }

  private String riskOfDown(List<Integer> away, int asked) {
    return ask(asked, "risk?nodes=n" + away.getFirst(), Risk.class).warnings().toString();
  }

  private <T> T ask(int node, String question, Class<T> answer) {
    try {
      String url = Files.readString(dataOf(node).resolve(Endpoint.URL_FILE)).strip();
      var request = URI.create(url + "api/" + question).toURL().openConnection(Proxy.NO_PROXY);
      String token = Files.readString(folder.resolve("admin.token")).strip();
      request.setRequestProperty("Authorization", "Bearer " + token);
      try (var body = request.getInputStream()) {
        return Json.MAPPER.readValue(body, answer);
      }
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  private void restart(int i) {
    nodes.get(i).close();
    nodes.set(i, start(i));
    nodes.get(i).awaitReady(PATIENCE);
  }

  private Path dataOf(int i) {
    return folder.resolve("n" + i).resolve("data");
  }

  private Node start(int i) {
    return start(i, dataOf(i));
  }

  private Node start(int i, Path data) {
    return nodes.builder("n" + i).dataFolder(data).set("shards", "64").onFailure(_ -> {}).start();
  }
}
