package dev.troupe.cluster.codec;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import javax.tools.ToolProvider;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Two versions of one application, really compiled, read each other's bytes. */
class EvolutionTest {
  private static final String OLD =
      """
      record Post(int id, String text, String dropped) implements Chat {}
      record Changed(List<String> parts) implements Chat {}
      record Key(String room) implements Chat {}
      enum Mood implements Chat { CALM, LOUD }
      List<Chat> SAMPLES = List.of(
          new Post(1, "hi", "gone"), Mood.LOUD, new Key("lobby"), new Changed(List.of("a")));
      """;
  private static final String NEW =
      """
      record Post(String text, Extra extra, long id, List<String> tags, String title, double score,
          Optional<Mood> mood) implements Chat {}
      record Extra(Map<String, Set<Mood>> moods, float weight, java.util.UUID id, boolean on) {}
      record Changed(List<Integer> parts) implements Chat {}
      record Key(int shard, String room) implements Chat {}
      record Added() implements Chat {}
      enum Mood implements Chat { QUIET, LOUD, CALM }
      Extra EXTRA = new Extra(Map.of("k", Set.of(Mood.QUIET)), 1, new UUID(1, 2), true);
      List<Chat> SAMPLES = List.of(
          new Post("hi", EXTRA, 1, List.of("t"), "title", 2, Optional.of(Mood.QUIET)),
          Mood.LOUD, new Key(0, "lobby"), new Added(), Mood.QUIET,
          new Post("hi", null, 1L << 40, List.of(), "", 0, Optional.empty()));
      """;

  record Version(Codec codec, List<?> samples) {
    byte[] write(int sample) {
      return codec.encode(samples.get(sample));
    }

    byte[] writeKey(int sample) {
      return codec.encodeBriefly(samples.get(sample));
    }

    String read(byte[] bytes) {
      return codec.decode(bytes, Object.class).toString();
    }
  }

  private static Version older;
  private static Version newer;

  @BeforeAll
  static void compileBoth(@TempDir Path folder) throws Exception {
    older = compile(folder.resolve("old"), OLD);
    newer = compile(folder.resolve("new"), NEW);
  }

  @Test
  void aNewNodeFillsInWhatAnOldOneLacks() {
    assertThat(newer.read(older.write(0)))
        .isEqualTo(
            "Post[text=hi, extra=null, id=1, tags=[], title=, score=0.0, mood=Optional.empty]");
  }

  @Test
  void anOldNodeSkipsNewFieldsEvenOfUnknownTypes() {
    assertThat(older.read(newer.write(0))).isEqualTo("Post[id=1, text=hi, dropped=]");
  }

  @Test
  void constantsMayBeReordered() {
    assertThat(older.read(newer.write(1))).isEqualTo("LOUD");
    assertThat(newer.read(older.write(1))).isEqualTo("LOUD");
  }

  @Test
  void aNewFieldChangesNoBytesOfAKeyUntilItIsUsed() {
    assertThat(newer.writeKey(2)).isEqualTo(older.writeKey(2));
  }

  @Test
  void whatCannotBeUnderstoodIsRefusedRatherThanGuessed() {
    assertRefused(older, newer.write(3), "is not registered here");
    assertRefused(older, newer.write(4), "Chat$Mood has no constant");
    assertRefused(older, newer.write(5), "Post.id holds something that is no int");
    assertRefused(newer, older.write(3), "Expected a java.lang.Integer");
  }

  private static void assertRefused(Version reader, byte[] bytes, String expected) {
    assertThatThrownBy(() -> reader.read(bytes))
        .isInstanceOf(DecodeException.class)
        .hasMessageContaining(expected);
  }

  static Version compile(Path folder, String members)
      throws IOException, ReflectiveOperationException {
    Path source = Files.createDirectories(folder).resolve("Chat.java");
    Files.writeString(source, "import java.util.*; public sealed interface Chat {" + members + "}");
    assertThat(
            ToolProvider.getSystemJavaCompiler()
                .run(null, null, null, "-proc:none", source.toString()))
        .isZero();
    Class<?> chat = new URLClassLoader(new URL[] {folder.toUri().toURL()}).loadClass("Chat");
    return new Version(new Codec().register(chat), (List<?>) chat.getField("SAMPLES").get(null));
  }
}
