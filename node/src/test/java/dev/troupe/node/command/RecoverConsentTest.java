package dev.troupe.node.command;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** W1891: what {@code recover} orders when the cluster changes after the operator has agreed. */
@SuppressWarnings("NullAway.Init")
class RecoverConsentTest {
  private static final String N0_WAITS = look("a", "'n0'", "");

  @TempDir Path folder;
  private final List<String> orders = new CopyOnWriteArrayList<>();

  @Test
  void itNamesWhomItConfirmsAndGivesUpNoOtherNodesDisk() throws IOException {
    var said = recover(N0_WAITS, N0_WAITS, look("a", "", "'n0#old','n1#old'"), look("a", "", ""));

    assertThat(orders).containsSubsequence("confirm?node=n0").anyMatch(it -> it.contains("n0#old"));
    assertThat(orders).noneMatch(it -> it.contains("n1"));
    assertThat(said.err()).contains("This confirms n0,");
  }

  @Test
  void aNodeThatIsReplacedLaterIsNotConfirmed() throws IOException {
    var said = recover(N0_WAITS, N0_WAITS, look("a", "'n1'", "'n1#old'"));

    assertThat(orders).containsExactly("confirm?node=n0");
    assertThat(said.status()).isEqualTo(ShowStatus.HAS_PROBLEMS);
    assertThat(said.err()).contains("n1 came after");
  }

  @Test
  void norIsAnotherStartOfANodeThatWasShown() throws IOException {
    var said = recover(N0_WAITS, look("b", "'n0'", "'n0#a'"));

    assertThat(orders).isEmpty();
    assertThat(said.err()).contains("n0 came after");
  }

  private static String look(String startOfN0, String unconfirmed, String disks) {
    return """
        {'answering':['n0','n1'], 'starts':{'n0':'n0#%s','n1':'n1#a'}, 'absent':[], 'running':[],
         'newcomers':[%s], 'unconfirmed':[%s], 'disks':[%s], 'losses':[],
         'restoring':false, 'backupsSound':false, 'settling':false}"""
        .formatted(startOfN0, unconfirmed, unconfirmed, disks)
        .replace('\'', '"');
  }

  /** Against a node that gives these answers in turn, and repeats the last. */
  private Operator.Result recover(String... looks) throws IOException {
    var next = new AtomicInteger();
    var node = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    node.createContext(
        "/api/loose-ends",
        call -> answer(call, looks[Math.min(next.getAndIncrement(), looks.length - 1)]));
    node.createContext(
        "/api/",
        call -> {
          var uri = call.getRequestURI();
          orders.add(uri.getPath().substring("/api/".length()) + "?" + uri.getQuery());
          answer(call, "{}");
        });
    node.start();
    try {
      Path token = Files.writeString(folder.resolve("token"), "a".repeat(43));
      String url = "--url=http://localhost:" + node.getAddress().getPort();
      return new Operator(folder.resolve("unused"))
          .run("recover", "--yes", "--wait=15", url, "--token=" + token);
    } finally {
      node.stop(0);
    }
  }

  private static void answer(HttpExchange call, String json) throws IOException {
    try (call) {
      call.sendResponseHeaders(200, 0);
      call.getResponseBody().write(json.getBytes(UTF_8));
    }
  }
}
