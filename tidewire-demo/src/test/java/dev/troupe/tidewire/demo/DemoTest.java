package dev.troupe.tidewire.demo;

import static dev.troupe.tidewire.demo.Browser.PATIENCE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.troupe.suite.Cores;
import dev.troupe.testkit.cluster.JavaCommand;
import dev.troupe.testkit.cluster.Jvm;
import dev.troupe.testkit.cluster.LocalCluster;
import dev.troupe.tidewire.command.Tidewire;
import java.io.IOException;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.TempDir;

/** One run of {@code bin/tidewire demo}, from its start to its end. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
@SuppressWarnings("NullAway.Init")
@Cores(4)
class DemoTest {
  @TempDir static Path folder;

  private static LocalCluster launcher;
  private static Path temporary;
  private static Jvm demo;
  private static URI page;

  @BeforeAll
  static void start() throws IOException {
    launcher = LocalCluster.open(folder);
    temporary = Files.createDirectory(folder.resolve("tmp"));
    var command =
        JavaCommand.of(Tidewire.class, "demo").withJvmOptions("-Djava.io.tmpdir=" + temporary);
    demo = launcher.startClient("demo", command);
    page = URI.create(List.of(demo.receive(PATIENCE.multipliedBy(2)).split(" ")).getLast());
  }

  @AfterAll
  static void stop() {
    launcher.close();
  }

  @Test
  @Order(1)
  void otherSitesCanNeitherKillNodesNorGetTokens() throws IOException {
    String host = page.getAuthority();
    String rebound = "evil.example:" + page.getPort();

    for (String action : List.of("/api/kill", "/api/ticket")) {
      assertThat(http("POST", action, host, "http://evil.example")).contains(" 403 ");
      assertThat(http("POST", action, host, "http://127.0.0.1:1")).contains(" 403 ");
      assertThat(http("POST", action, host, "null")).contains(" 403 ");
      assertThat(http("POST", action, rebound, "http://" + rebound)).contains(" 403 ");
      assertThat(http("GET", action, host, "http://" + host)).contains(" 404 ");
    }
    assertThat(http("GET", "/../script.txt", host, "")).contains(" 404 ");
    assertThat(http("GET", "/api/cluster", host, "")).contains("\"up\"").doesNotContain("down");
    assertThat(http("GET", "/", host, "")).contains("frame-ancestors 'none'");
    assertThat(http("POST", "/api/ticket", host, "http://" + host)).contains(" 200 ", "token");
  }

  @Test
  @Order(2)
  void twoVisitorsChatAndWhatTheyWriteIsNeverHtml(@TempDir Path profile) throws IOException {
    String hostile = "<img src=x onerror=alert(1)>";
    try (var browser = new Browser(profile)) {
      String first = browser.newTab();
      visit(browser, "ada");
      browser.see("#people .online", "priya");
      browser.enter("#join input", hostile);
      browser.see("#room-name", hostile);

      browser.newTab();
      visit(browser, "<u>bob</u>");
      browser.enter("#join input", hostile);
      browser.see("#room-name", hostile);
      say(browser, "<u>hello</u> " + hostile);

      browser.turnTo(first);
      assertThat(browser.see(".post", "<u>hello</u> " + hostile)).contains("<u>bob</u>");
      browser.see("#people .online", "<u>bob</u>");
      assertThat(browser.see("#typing", "Seen by")).contains("<u>bob</u>");
      assertThat(browser.texts(".post time")).isNotEmpty().allMatch(time -> time.contains(":"));
      browser.see(".chip", hostile);
      assertThat(browser.texts("u, img[src=x]")).isEmpty();

      say(browser, "a tpyo");
      browser.click(".post .edit");
      browser.enter("#composer input", "<u>mended</u>");
      browser.see(".post .edited", "<u>mended</u>");
      browser.click(".post .delete");
      await().until(() -> browser.texts(".post").size() == 1);

      browser.click("#leave");
      browser.see("#room-name", "#lobby");
      browser.see(".post", "");
      assertThat(browser.texts("#rooms li")).hasSize(5);
      assertThat(browser.errors()).isEmpty();
    }
  }

  /** W35. The notices are staged in one turn of the page, so no real one comes between them. */
  @Test
  @Order(3)
  void aRoomThatSignedInOmitsKeepsItsPostsAndShowsThoseThatAreReplayed(@TempDir Path profile)
      throws IOException {
    try (var browser = new Browser(profile)) {
      browser.newTab();
      visit(browser, "bea");
      browser.evaluate(
          """
          (send => WebSocket.prototype.send = function (text) {
            window.socket = this;
            send.call(this, text);
          })(WebSocket.prototype.send) && true\
          """);
      await().atMost(PATIENCE).until(() -> browser.evaluate("'socket' in window").asBoolean());

      var logs =
          browser.evaluate(
              """
              ([
                {type: 'live', room: 'attic', position: 'a-1'},
                {type: 'post', room: 'attic', position: 'a-2', author: 'eve', text: 'seen before'},
                {type: 'interrupted'},
                {type: 'signed_in', node: 'n1', rooms: []},
                {type: 'post', room: 'attic', position: 'a-3', author: 'eve', text: 'replayed'},
                {type: 'live', room: 'attic', position: 'a-3'},
                {type: 'gap', room: 'cellar', position: 'c-7', lost: true, reason: 'evicted'},
                {type: 'post', room: 'cellar', position: 'c-8', author: 'eve', text: 'replayed'},
                {type: 'live', room: 'cellar', position: 'c-8'},
              ].forEach(notice => socket.onmessage({data: JSON.stringify(notice)})),
              ['attic', 'cellar'].map(room => {
                $$('#rooms button').find(each => each.textContent.startsWith(room)).click();
                return $('#log').textContent;
              }))\
              """);

      assertThat(logs.get(0).asString()).containsSubsequence("seen before", "replayed");
      assertThat(logs.get(1).asString()).containsSubsequence("may be missing", "replayed");
    }
  }

  @Test
  @Order(4)
  void aKilledNodesRoomComesBackElsewhereAndThePageReconnects(@TempDir Path profile)
      throws IOException {
    try (var browser = new Browser(profile)) {
      browser.newTab();
      visit(browser, "cleo");
      String home = browser.see("#room-state", "runs on ").replace("runs on ", "");

      browser.click("[aria-label='Kill " + home + "']");
      say(browser, "while the room is dead");
      browser.see("#events li", "#lobby came back");
      browser.see(".node[data-state=up] .chip", "lobby");
      browser.see(".note", "It is back");
      say(browser, "after the room's node");

      browser.click("[aria-label='Start " + home + "']");
      browser.see("#tally", "5 of 5");
      String mine = browser.see("#connection", "Connected to ").replace("Connected to ", "");
      browser.click("[aria-label='Kill " + mine + "']");
      say(browser, "while my node is dead");
      browser.see(".note", "Your connection was lost. It is back");
      browser.see("#connection", "Connected to ");
      await().atMost(PATIENCE).until(() -> !browser.texts("#connection").toString().contains(mine));
      say(browser, "after my own node");
      assertThat(browser.texts(".node[data-state=down] .name")).containsExactly(mine);
    }
  }

  /** W26. A paused node closes no connection, and sends nothing. */
  @Test
  @Order(5)
  void thePageLeavesANodeThatHasFallenSilent(@TempDir Path profile) throws Exception {
    try (var browser = new Browser(profile)) {
      browser.newTab();
      visit(browser, "dora");
      String mine = browser.see("#connection", "Connected to ").replace("Connected to ", "");
      String cluster = http("GET", "/api/cluster", page.getAuthority(), "");
      var jvm = Pattern.compile("\"" + mine + "\"[^\\[\\]{}]*\"JVM (\\d+)").matcher(cluster);
      assertThat(jvm.find()).as(cluster).isTrue();

      signal("STOP", jvm.group(1));
      try {
        await()
            .atMost(PATIENCE)
            .until(() -> browser.see("#connection", ""), it -> isElsewhere(it, mine));
      } finally {
        signal("CONT", jvm.group(1));
      }
    }
  }

  /** A second client's node is killed in the midst of its posts. The room's node lives. */
  @Test
  @Order(6)
  void postsComeOnceAndInOrderThroughAKillAndCanBeScrolledBackTo(@TempDir Path profile)
      throws IOException {
    try (var browser = new Browser(profile)) {
      browser.newTab();
      visit(browser, "eli");
      startAllNodes(browser);
      browser.enter("#join input", "ferry");
      browser.see("#room-name", "ferry");
      say(browser, "aboard");
      String home = browser.see("#room-state", "runs on ").replace("runs on ", "");
      String script =
          """
          import('/client/index.js').then(async ({Tidewire}) => {
            const {ticket} = await import('/site.js');
            const url = async () => (await ticket('fay')).url;
            const {token} = await ticket('fay');
            for (;;) { // Each that stays makes the room's node a less likely choice.
              window.fay = new Tidewire({url, token, patienceMs: 90000});
              const {node} = await new Promise(resolve => fay.on('signed_in', resolve));
              if (node !== '%s') return node;
            }
          })\
          """;
      String doomed = browser.evaluate(script.formatted(home)).asString();

      browser.evaluate(
          "window.typing = setInterval(() => fay.signal('ferry', {typing: true}), 200)");
      browser.evaluate("void fay.join('ferry')");
      browser.see("#typing", "fay is typing");
      browser.evaluate(
          """
          import('/site.js').then(({call}) => {
            clearInterval(typing);
            Object.assign(window, {heard: [], closes: 0});
            fay.on('post', ({text}) => heard.push(text) === 10 && call('kill', {node: '%s'}));
            fay.on('gap', ({lost}) => lost && heard.push('a gap'));
            fay.on('reconnecting', () => closes++);
            (async () => {
              let posts = 0;
              while (!closes || posts < 120) await fay.post('ferry', `${posts++}`);
              await fay.post('ferry', 'ashore');
              window.posts = posts;
            })();
          })\
          """
              .formatted(doomed));

      await()
          .atMost(PATIENCE)
          .until(
              () -> browser.evaluate("'posts' in window && heard.includes('ashore')").asBoolean());
      int posts = browser.evaluate("posts").asInt();
      String all = IntStream.range(0, posts).mapToObj(it -> it + ",").collect(joining()) + "ashore";
      assertThat(browser.evaluate("heard.join()").asString()).isEqualTo(all);

      browser.open(page);
      browser.see(".post p", "ashore");
      assertThat(browser.texts(".post p")).doesNotContain("aboard");
      await()
          .atMost(PATIENCE)
          .until(() -> browser.evaluate("($('#log').scrollTop = -1e6, !!$('.start'))").asBoolean());
      assertThat(String.join(",", browser.texts(".post p"))).isEqualTo("aboard," + all);
    }
  }

  /** W2591. */
  @Test
  @Order(7)
  void aQuietRoomIsShownAsBackAfterItsNodeIsKilled(@TempDir Path profile) throws IOException {
    try (var browser = new Browser(profile)) {
      browser.newTab();
      visit(browser, "gus");
      startAllNodes(browser);
      browser.enter("#join input", "quiet");
      browser.see("#room-name", "quiet");
      say(browser, "the only post");
      String home = browser.see("#room-state", "runs on ").replace("runs on ", "");

      browser.click("[aria-label='Kill " + home + "']");

      browser.see("#tally", "4 of 5");
      await()
          .atMost(PATIENCE)
          .until(
              () -> browser.see("#room-state:not(.away)", ""),
              state -> !state.isEmpty() && !state.contains(home));
    }
  }

  @Test
  @Order(8)
  void stoppingItLeavesNoProcessAndNoFile() {
    List<ProcessHandle> nodes = ProcessHandle.of(demo.pid()).orElseThrow().descendants().toList();
    assertThat(nodes).hasSizeGreaterThanOrEqualTo(3);
    assertThat(temporary).isNotEmptyDirectory();

    demo.terminate();
    demo.awaitExit(PATIENCE);

    assertThat(nodes).noneMatch(ProcessHandle::isAlive);
    assertThat(temporary).isEmptyDirectory();
    assertThat(demo.log()).content().doesNotContain("Exception");
  }

  private static void startAllNodes(Browser browser) {
    browser.see("#tally", " of 5");
    for (String down : browser.texts(".node[data-state=down] .name")) {
      browser.click("[aria-label='Start " + down + "']");
    }
    browser.see("#tally", "5 of 5");
  }

  private static boolean isElsewhere(String connection, String node) {
    return connection.startsWith("Connected to ") && !connection.contains(node);
  }

  private static void signal(String name, String pid) throws Exception {
    assertThat(new ProcessBuilder("sh", "-c", "kill -" + name + " " + pid).start().waitFor())
        .isZero();
  }

  private static void visit(Browser browser, String name) {
    browser.open(page);
    browser.see("#connection", "Connected");
    browser.enter("#me input", name);
    browser.see("#people .online", name);
  }

  /** The page tries again by itself, so the post must come, and once only. */
  private static void say(Browser browser, String text) {
    browser.enter("#composer input", text);
    browser.see(".post p", text);
    await().atMost(PATIENCE).until(() -> browser.texts(".sending").isEmpty());
    assertThat(browser.texts(".post p")).containsOnlyOnce(text);
  }

  private static String http(String method, String path, String host, String origin)
      throws IOException {
    String body = "{\"node\":\"n0\",\"user\":\"mallory\"}";
    String request =
        "%s %s HTTP/1.1\r\nHost: %s\r\nOrigin: %s\r\nContent-Length: %d\r\nConnection: close\r\n\r\n%s"
            .formatted(method, path, host, origin, body.length(), body);
    try (var socket = new Socket(page.getHost(), page.getPort())) {
      socket.setSoTimeout((int) PATIENCE.toMillis());
      socket.getOutputStream().write(request.getBytes(UTF_8));
      return new String(socket.getInputStream().readAllBytes(), UTF_8);
    }
  }
}
