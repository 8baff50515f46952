package dev.troupe.tidewire.demo;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.sun.security.auth.module.UnixSystem;
import java.io.File;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Headless Chromium, driven over the W3C WebDriver protocol. */
final class Browser implements AutoCloseable {
  static final Duration PATIENCE = Duration.ofSeconds(90);

  private static final JsonMapper JSON = JsonMapper.shared();
  private static final Pattern STARTED = Pattern.compile("successfully on port (\\d+)");
  private static final String ENTER = "\uE007";
  private static final String FLAGS =
      "--headless --disable-gpu --disable-quic --no-first-run --disable-background-networking"
          + " --disable-component-update --disable-sync --disable-dev-shm-usage"
          + " --window-size=1360,900";

  private final HttpClient http =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
  private final Process driver;
  private String address;

  /** Skips the test where there is no browser, except in CI. */
  Browser(Path folder) throws IOException {
    Optional<Path> chromium = onPath("chromium", "chromium-browser", "google-chrome");
    Optional<Path> chromedriver = onPath("chromedriver");
    boolean installed = chromium.isPresent() && chromedriver.isPresent();
    String advice = "The page's tests need chromium and chromedriver on the PATH";
    assumeTrue(installed || "true".equals(System.getenv("CI")), advice);
    assertThat(installed).as(advice).isTrue();

    Path log = folder.resolve("chromedriver.log");
    driver =
        new ProcessBuilder(chromedriver.orElseThrow().toString(), "--port=0")
            .redirectErrorStream(true)
            .redirectOutput(log.toFile())
            .start();
    try {
      await().atMost(PATIENCE).until(() -> STARTED.matcher(Files.readString(log)).find());
      var started = STARTED.matcher(Files.readString(log)).results().findFirst().orElseThrow();
      address = "http://127.0.0.1:" + started.group(1) + "/session";
      address +=
          "/" + post("", capabilities(chromium.orElseThrow(), folder)).path("sessionId").asString();
    } catch (IOException | RuntimeException | AssertionError failure) {
      close();
      throw failure;
    }
  }

  void open(URI page) {
    post("/url", Map.of("url", page));
  }

  /** Opens a tab and turns to it. Returns its handle. */
  String newTab() {
    String handle = post("/window/new", Map.of("type", "window")).path("handle").asString();
    turnTo(handle);
    return handle;
  }

  void turnTo(String handle) {
    post("/window", Map.of("handle", handle));
  }

  /** Evaluates an expression, in which {@code $} and {@code $$} also search the picture. */
  JsonNode evaluate(String expression) {
    String script =
        """
        const roots = [document, document.querySelector('troupe-picture')?.shadowRoot ?? []].flat();
        const $$ = selector => roots.flatMap(root => [...root.querySelectorAll(selector)]);
        const $ = selector => $$(selector)[0];
        return \
        """;
    return post("/execute/sync", Map.of("script", script + expression, "args", List.of()));
  }

  List<String> texts(String selector) {
    return evaluate("$$(`" + selector + "`).map(each => each.textContent)")
        .valueStream()
        .map(JsonNode::asString)
        .toList();
  }

  /** Waits until some element that matches holds the text, and returns all that it holds. */
  String see(String selector, String text) {
    await()
        .atMost(PATIENCE)
        .untilAsserted(() -> assertThat(texts(selector)).anyMatch(each -> each.contains(text)));
    return texts(selector).stream().filter(each -> each.contains(text)).findFirst().orElse(text);
  }

  void click(String selector) {
    post(element(selector) + "/click", Map.of());
  }

  /** Types over what is there, and presses Enter. */
  void enter(String selector, String text) {
    String element = element(selector);
    evaluate("($(`" + selector + "`).focus(), $(`" + selector + "`).select())");
    post(element + "/value", Map.of("text", text + ENTER));
  }

  /** The console's errors since the last call. */
  List<String> errors() {
    return post("/se/log", Map.of("type", "browser"))
        .valueStream()
        .map(entry -> entry.path("message").asString())
        .toList();
  }

  @Override
  public void close() {
    List<ProcessHandle> all =
        Stream.concat(driver.descendants(), Stream.of(driver.toHandle())).toList();
    all.forEach(ProcessHandle::destroyForcibly);
    driver.onExit().join();
  }

  private String element(String selector) {
    JsonNode found =
        await().atMost(PATIENCE).until(() -> evaluate("$(`" + selector + "`)"), JsonNode::isObject);
    return "/element/" + found.values().iterator().next().asString();
  }

  private JsonNode post(String path, Map<String, ?> body) {
    var request =
        HttpRequest.newBuilder(URI.create(address + path))
            .timeout(PATIENCE)
            .POST(BodyPublishers.ofString(JSON.writeValueAsString(body)))
            .build();
    var response = http.sendAsync(request, BodyHandlers.ofString()).join();
    assertThat(response.statusCode()).as(response.body()).isEqualTo(200);
    return JSON.readTree(response.body()).path("value");
  }

  private static Map<String, ?> capabilities(Path chromium, Path folder) {
    var flags = new ArrayList<>(List.of(FLAGS.split(" ")));
    flags.add("--user-data-dir=" + folder.resolve("profile"));
    if (new UnixSystem().getUid() == 0) {
      flags.add("--no-sandbox"); // Chromium does not start as root with it.
    }
    var wanted =
        Map.of(
            "goog:chromeOptions", Map.of("binary", chromium.toString(), "args", flags),
            "goog:loggingPrefs", Map.of("browser", "SEVERE"));
    return Map.of("capabilities", Map.of("alwaysMatch", wanted));
  }

  private static Optional<Path> onPath(String... names) {
    return Stream.of(System.getenv().getOrDefault("PATH", "").split(File.pathSeparator))
        .flatMap(folder -> Stream.of(names).map(name -> Path.of(folder, name)))
        .filter(Files::isExecutable)
        .findFirst();
  }
}
