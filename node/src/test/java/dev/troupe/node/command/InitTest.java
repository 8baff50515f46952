package dev.troupe.node.command;

import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.attribute.PosixFilePermission.OWNER_READ;
import static java.nio.file.attribute.PosixFilePermission.OWNER_WRITE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.cluster.security.CertificateAuthority;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.Certificate;
import java.security.cert.CertificateFactory;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class InitTest {
  private final StringWriter output = new StringWriter();

  @TempDir Path folder;

  @Test
  void eachNodeGetsAFolderWithoutTheAuthoritysKey() {
    assertThat(run("init", "a=10.0.0.1:7400/east", "b=10.0.0.2:7400")).isZero();
    assertThat(run("add", "c=10.0.0.3:7400")).isZero();

    assertThat(folder.resolve("a").toFile().list())
        .containsExactlyInAnyOrder(
            "troupe.properties",
            "a.pem",
            "a.key",
            "ca.pem",
            "admin.token",
            "metrics.token",
            "data");
    assertThat(folder.resolve("a/troupe.properties")).content().contains("zone = east");
    assertThat(folder.resolve("c/troupe.properties"))
        .content()
        .contains("seeds = 10.0.0.1:7400, 10.0.0.2:7400");
  }

  @Test
  void everyKeyAndTokenIsItsOwnersAlone() throws IOException {
    run("init", "a=10.0.0.1:7400");
    run("add", "b=10.0.0.2:7400");

    try (Stream<Path> files = Files.walk(folder)) {
      assertThat(files.filter(file -> file.toString().matches(".*\\.(key|token)")))
          .contains(folder.resolve("ca.key"), folder.resolve("b/admin.token"))
          .allSatisfy(
              secret ->
                  assertThat(Files.getPosixFilePermissions(secret))
                      .containsOnly(OWNER_READ, OWNER_WRITE));
    }
  }

  /** D41. The first step of a renewal, as docs/operations.md has it. */
  @Test
  void aNodeThatIsAddedDuringARenewalTrustsBothAuthorities(@TempDir Path renewed) throws Exception {
    run("init", "a=10.0.0.1:7400");
    CertificateAuthority.create(renewed, "renewed");
    Files.write(folder.resolve("ca.pem"), Files.readAllBytes(renewed.resolve("ca.pem")), APPEND);

    assertThat(run("add", "b=10.0.0.2:7400")).isZero();

    List<Certificate> trusted = certificates(folder.resolve("b/ca.pem"));
    assertThat(trusted).hasSize(2).containsAll(certificates(renewed.resolve("ca.pem")));
    Certificate old = certificates(folder.resolve("a/ca.pem")).getFirst();
    certificates(folder.resolve("b/b.pem")).getFirst().verify(old.getPublicKey());
  }

  private static List<Certificate> certificates(Path file) throws Exception {
    try (var in = Files.newInputStream(file)) {
      return List.copyOf(CertificateFactory.getInstance("X.509").generateCertificates(in));
    }
  }

  @Test
  void aSecondInitChangesNothing() throws IOException {
    run("init", "a=10.0.0.1:7400");
    String key = Files.readString(folder.resolve("ca.key"));

    assertThat(run("init", "b=10.0.0.2:7400")).isEqualTo(1);
    assertThat(output.toString()).contains("already exists");
    assertThat(folder.resolve("ca.key")).hasContent(key);
    assertThat(folder.resolve("b")).doesNotExist();
  }

  @Test
  void wrongNodesAreExplainedAndLeaveNothingBehind() {
    assertThat(run("init", "10.0.0.1:7400")).isEqualTo(2);
    assertThat(run("init", "a=10.0.0.1:7400", "b=10.0.0.1:7400")).isEqualTo(1);
    assertThat(run("add", "a=10.0.0.1:7400")).isEqualTo(1);
    assertThat(run("init", "ny=10.0.0.1:7400", "ca=10.0.0.2:7400")).isEqualTo(2);
    assertThat(run("init", "admin.token=10.0.0.1:7400")).isEqualTo(2);

    assertThat(output.toString())
        .contains(
            "'ca' would clash",
            "write NAME=HOST:PORT",
            "cannot both be 10.0.0.1:7400",
            "holds no cluster");
    assertThat(folder).isEmptyDirectory();
  }

  private int run(String command, String... nodes) {
    var arguments = new String[nodes.length + 2];
    arguments[0] = command;
    arguments[1] = folder.toString();
    System.arraycopy(nodes, 0, arguments, 2, nodes.length);
    var writer = new PrintWriter(output);
    return Troupe.commandLine().setOut(writer).setErr(writer).execute(arguments);
  }
}
