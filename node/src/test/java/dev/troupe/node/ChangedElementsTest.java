package dev.troupe.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.knownbugs.KnownBug;
import java.io.IOException;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import javax.tools.ToolProvider;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * C7: a record that is an element of a shared set changes by the rules of docs/messages.md. The new
 * version reads the element, so an acknowledged remove of it must take it away.
 */
@Timeout(120)
class ChangedElementsTest {
  private static final String FIRST = "record Member(int id, String nick)";

  @TempDir private Path folder;

  /** The control. */
  @Test
  void anElementCanBeRemovedAfterAFieldWasAdded() throws Exception {
    addThenUpgradeAndRemove(
        "record Member(int id, String nick, boolean muted)", "7, \"ada\", false");
  }

  @Test
  @KnownBug("C7")
  void anElementCanBeRemovedAfterAFieldWasWidened() throws Exception {
    addThenUpgradeAndRemove("record Member(long id, String nick)", "7, \"ada\"");
  }

  @Test
  @KnownBug("C7")
  void anElementCanBeRemovedAfterAFieldWasRemoved() throws Exception {
    addThenUpgradeAndRemove("record Member(int id)", "7");
  }

  private void addThenUpgradeAndRemove(String second, String arguments) throws Exception {
    add(compile("old", FIRST, "7, \"ada\""));
    remove(compile("new", second, arguments));
  }

  private <T> void add(T ada) {
    try (Node node = start(ada)) {
      node.state().set("members", classOf(ada)).add(ada).join();
    }
  }

  private <T> void remove(T ada) {
    try (Node node = start(ada)) {
      var members = node.state().set("members", classOf(ada));
      assertThat(members.read().join()).containsExactly(ada);

      members.remove(ada).join();

      assertThat(members.read().join()).as("after an acknowledged remove").isEmpty();
    }
  }

  private Node start(Object element) {
    return Node.builder()
        .dataFolder(folder.resolve("data"))
        .unsafeSingleCopy()
        .messages(element.getClass())
        .start()
        .awaitReady(Duration.ofSeconds(60));
  }

  @SuppressWarnings("unchecked") // It is a record, and so has no subclass.
  private static <T> Class<T> classOf(T element) {
    return (Class<T>) element.getClass();
  }

  private Object compile(String version, String declaration, String arguments)
      throws IOException, ReflectiveOperationException {
    Path classes = Files.createDirectories(folder.resolve(version));
    Path source = classes.resolve("Member.java");
    Files.writeString(
        source,
        "public %s { public static final Member ADA = new Member(%s); }"
            .formatted(declaration, arguments));
    var compiler = ToolProvider.getSystemJavaCompiler();
    assertThat(compiler.run(null, null, null, "-proc:none", source.toString())).isZero();
    var loader = new URLClassLoader(new URL[] {classes.toUri().toURL()});
    return loader.loadClass("Member").getField("ADA").get(null);
  }
}
