package dev.troupe.cluster.codec;

import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.cluster.codec.EvolutionTest.Version;
import dev.troupe.knownbugs.KnownBug;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** C8: any other change of a field's type makes a message unreadable, and never wrong. */
class ChangedTypesTest {
  @TempDir private Path folder;

  /** The control. */
  @Test
  void aNumberIsNotTakenForAText() throws Exception {
    assertUnreadableOrSame("int", "String", "5");
  }

  @Test
  void zeroDoesNotBecomeNull() throws Exception {
    assertUnreadableOrSame("int", "Integer", "0");
  }

  @Test
  void nullDoesNotBecomeZero() throws Exception {
    assertUnreadableOrSame("Integer", "int", "null");
  }

  @Test
  void aNumberDoesNotBecomeALetter() throws Exception {
    assertUnreadableOrSame("int", "char", "65");
  }

  @Test
  void aLetterDoesNotBecomeANumber() throws Exception {
    assertUnreadableOrSame("char", "int", "'A'");
  }

  @Test
  void aNumberHasTheSameBytesInAFieldOfAnyWidth() throws Exception {
    String members = "record Limit(%s value) implements Chat {} List<Chat> SAMPLES = List.of(%s);";
    Version narrow =
        EvolutionTest.compile(folder.resolve("old"), members.formatted("int", "new Limit(7)"));
    Version wide =
        EvolutionTest.compile(folder.resolve("new"), members.formatted("Long", "new Limit(7L)"));

    assertThat(wide.write(0)).isEqualTo(narrow.write(0));
    assertThat(wide.read(narrow.write(0))).isEqualTo("Limit[value=7]");
  }

  /** A default is not written, so it cannot be told from a field that its writer lacked. */
  @Test
  @KnownBug("C8")
  void zeroDoesNotBecomeAnEmptyText() throws Exception {
    assertUnreadableOrSame("int", "String", "0");
  }

  private void assertUnreadableOrSame(String before, String after, String value) throws Exception {
    String members = "record Limit(%s value) implements Chat {} List<Chat> SAMPLES = List.of(%s);";
    Version older =
        EvolutionTest.compile(
            folder.resolve("old"), members.formatted(before, "new Limit(" + value + ")"));
    Version newer = EvolutionTest.compile(folder.resolve("new"), members.formatted(after, ""));

    String read;
    try {
      read = newer.read(older.write(0));
    } catch (DecodeException _) {
      return;
    }
    assertThat(read).isEqualTo(older.samples().getFirst().toString());
  }
}
