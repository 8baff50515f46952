package dev.troupe.node.command;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.troupe.names.Registration;
import dev.troupe.node.Node;
import dev.troupe.node.NodeBuilder;
import dev.troupe.node.fixture.InJvmCluster;
import dev.troupe.process.Behavior;
import dev.troupe.process.Pid;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Three nodes whose data folders nobody has prepared, as in containers. */
class FoundAndRestoreTest {
  private static final Duration PATIENCE = Duration.ofSeconds(60);

  /** Longer than a founding or a restart takes. */
  private static final Duration IN_VAIN = Duration.ofSeconds(3);

  private static final List<String> NAMES = List.of("n0", "n1", "n2");

  private final InJvmCluster nodes = new InJvmCluster();

  @TempDir Path folder;

  @BeforeEach
  void makeSettings() {
    nodes.init(folder, NAMES.size());
  }

  @AfterEach
  void stopAll() {
    nodes.close();
    nodes.clear();
  }

  @Test
  void emptyDisksFoundAClusterOnlyWhenToldToAndNeverByASetting() {
    startAll("first", "host");
    assertThat(troupe("first", "found", "3")).isZero();
    assertThat(troupe("first", "found", "3")).isZero();
    stopAll();

    startAll("blank", "host");
    assertThatThrownBy(() -> nodes.getFirst().awaitReady(IN_VAIN))
        .hasMessageContaining("a cluster to join");
    assertThatIllegalArgumentException().isThrownBy(() -> Node.builder().set("founders", "3"));
    assertThatIllegalArgumentException()
        .isThrownBy(() -> builder("n0", "more").seeds("a:1", "b:1", "c:1").founders(3).start())
        .withMessageContaining("bin/troupe found");
  }

  @Test
  void tokensRiseThroughAMoveToOtherMachinesAndARestoreThatAnOperatorConfirms() throws IOException {
    startAll("live", "host");
    nodes.getFirst().found(3);
    long first = token();
    stopAll();
    copy("live", "backup");
    for (String name : NAMES) {
      // As if the backup had been taken while they ran.
      Files.delete(folder.resolve("backup").resolve(name).resolve("stopped"));
    }

    startAll("live", "second-host");
    long second = token();
    stopAll();

    startAll("backup", "third-host");
    assertThatThrownBy(() -> nodes.getFirst().awaitReady(IN_VAIN))
        .hasMessageContaining("bin/troupe confirm");
    assertThat(troupe("backup", "confirm", "--yes", "n0", "n1", "n2")).isZero();
    assertThat(List.of(first, second, token())).isSorted().doesNotHaveDuplicates();
  }

  /** D45. */
  @Test
  void onlyAStoppedNodesOwnFolderIsMarkedAsRestoredAndOnlyUnderANewName() throws IOException {
    Path file = nodes.settingsOf("n0");
    Path data = folder.resolve("n0/data");
    NodeBuilder renamed = Node.fromFile(file).cluster("restored").onFailure(_ -> {});
    assertThatThrownBy(renamed::markRestored).hasMessageContaining("holds no node's data");
    nodes.add(Node.fromFile(file).onFailure(_ -> {}).start());
    assertThatThrownBy(renamed::markRestored).hasMessageContaining("is locked");
    stopAll();
    assertThatThrownBy(Node.fromFile(file)::markRestored).hasMessageContaining("has never had");
    assertThatThrownBy(builder("n1", "any").cluster("restored").dataFolder(data)::markRestored)
        .hasMessageContaining("put back the folder of 'n1'");
    assertThatThrownBy(renamed::start).hasMessageContaining("bin/troupe restore");

    Files.writeString(
        file, Files.readString(file).replaceAll("(?m)^cluster = .*", "cluster = restored"));
    assertThat(Troupe.commandLine().execute("restore", "-c", file.toString())).isZero();

    nodes.add(renamed.start());
  }

  private long token() {
    nodes.awaitReady(PATIENCE);
    var name = nodes.getFirst().name("leader", String.class);
    Pid<String> holder = nodes.getFirst().spawn((Behavior<String>) (_, _) -> {});
    Awaitility.await()
        .atMost(PATIENCE)
        .until(() -> name.register(holder).join() instanceof Registration.Held);
    return name.fencingToken(holder).join();
  }

  private void startAll(String disks, String machine) {
    NAMES.forEach(name -> nodes.add(builder(name, disks).set("machine", machine).start()));
    Awaitility.await()
        .atMost(PATIENCE)
        .until(() -> nodes.getFirst().cluster().reachable().size() == 2);
  }

  private NodeBuilder builder(String name, String disks) {
    return nodes.builder(name).dataFolder(folder.resolve(disks).resolve(name)).onFailure(_ -> {});
  }

  private int troupe(String disks, String... words) {
    try {
      String url = Files.readString(folder.resolve(disks).resolve("n0/admin-url")).strip();
      String token = folder.resolve("admin.token").toString();
      Stream<String> target = Stream.of("--url", url, "--token", token);
      return Troupe.commandLine()
          .execute(Stream.concat(Stream.of(words), target).toArray(String[]::new));
    } catch (IOException failure) {
      throw new AssertionError(failure);
    }
  }

  private void copy(String from, String to) throws IOException {
    try (Stream<Path> files = Files.walk(folder.resolve(from))) {
      for (Path file : files.toList()) {
        Files.copy(file, folder.resolve(to).resolve(folder.resolve(from).relativize(file)));
      }
    }
  }
}
