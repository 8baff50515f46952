package dev.troupe.node;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.node.fixture.InJvmCluster;
import dev.troupe.process.Pid;
import dev.troupe.topics.Event;
import dev.troupe.topics.From;
import dev.troupe.topics.Receipt;
import dev.troupe.topics.Topics;
import java.io.IOException;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.LinkedBlockingQueue;
import javax.tools.ToolProvider;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** T21. One node has the new version of a message, and the other two own most of the topics. */
@Timeout(120)
class UpgradedTopicsTest {
  @TempDir private Path folder;
  @AutoClose private final InJvmCluster nodes = new InJvmCluster();

  @Test
  void aNewFieldPassesThroughAnOwnerThatDoesNotKnowIt() throws Exception {
    Object older = compile("old", "record Doc(String title)", "\"plan\"");
    Object newer = compile("new", "record Doc(String title, String owner)", "\"plan\", \"ada\"");
    nodes.init(folder.resolve("cluster"), 3).startAll();
    Topics<Object> docs = nodes.getFirst().topics("docs", classOf(newer));
    nodes.stream().skip(1).forEach(node -> node.topics("docs", classOf(older)));
    nodes.awaitReady(Duration.ofSeconds(60));
    var events = new LinkedBlockingQueue<Event<Object>>();
    Pid<Event<Object>> subscriber = nodes.getFirst().spawn((_, event) -> events.add(event));

    for (int number = 0; number < 30; number++) {
      var topic = docs.get("doc " + number);
      topic.subscribe(subscriber, From.now(), event -> event);
      assertThat(next(events)).isInstanceOf(Event.Live.class);

      assertThat(topic.publish(newer).join()).isInstanceOf(Receipt.Accepted.class);

      assertThat(next(events))
          .isInstanceOfSatisfying(
              Event.Published.class, got -> assertThat(got.message()).isEqualTo(newer));
    }
  }

  private static Object next(LinkedBlockingQueue<Event<Object>> events) throws Exception {
    Event<Object> event = events.poll(30, SECONDS);
    return event instanceof Event.Suspended ? next(events) : Objects.requireNonNull(event);
  }

  @SuppressWarnings("unchecked") // Only that value is published.
  private static Class<Object> classOf(Object value) {
    return (Class<Object>) value.getClass();
  }

  private Object compile(String version, String declaration, String arguments)
      throws IOException, ReflectiveOperationException {
    Path classes = Files.createDirectories(folder.resolve(version));
    Path source = classes.resolve("Doc.java");
    Files.writeString(
        source,
        "public %s { public static final Doc SAMPLE = new Doc(%s); }"
            .formatted(declaration, arguments));
    var compiler = ToolProvider.getSystemJavaCompiler();
    assertThat(compiler.run(null, null, null, "-proc:none", source.toString())).isZero();
    var loader = new URLClassLoader(new URL[] {classes.toUri().toURL()});
    return loader.loadClass("Doc").getField("SAMPLE").get(null);
  }
}
