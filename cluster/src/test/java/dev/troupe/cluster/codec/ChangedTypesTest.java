package dev.troupe.cluster.codec;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.troupe.cluster.codec.EvolutionTest.Version;
import dev.troupe.process.Bytes;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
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

  @Test
  void zeroDoesNotBecomeAnEmptyText() throws Exception {
    assertUnreadableOrSame("int", "String", "0");
  }

  @Test
  void noDefaultBecomesThatOfAnotherType() throws Exception {
    String all =
        """
        record Limit(%s value) implements Chat {} List<Chat> SAMPLES = List.of(new Limit(%s));
        """;
    var versions = new ArrayList<Version>();
    for (String field :
        List.of(
            "long=0",
            "boolean=false",
            "char=(char) 0",
            "float=0",
            "Double=0d",
            "String=\"\"",
            "Optional<UUID>=Optional.empty()",
            "List<UUID>=List.of()",
            "Set<UUID>=Set.of()",
            "Map<UUID, UUID>=Map.of()",
            "UUID=null")) {
      Object[] typeAndValue = field.split("=", 2);
      versions.add(
          EvolutionTest.compile(
              folder.resolve("v" + versions.size()), all.formatted(typeAndValue)));
    }

    for (Version writer : versions) {
      byte[] bytes = writer.write(0);
      for (Version reader : versions) {
        if (reader.equals(writer)) {
          assertThat(reader.codec().decode(bytes, Object.class))
              .isEqualTo(writer.samples().getFirst());
        } else {
          assertUnreadable(reader, bytes);
        }
      }
    }
  }

  @Test
  void norDoesItInAStoredValueThatKeepsAnotherVersionsField() throws Exception {
    String members = "record Limit(%s) implements Chat {} List<Chat> SAMPLES = List.of(%s);";
    Version wide =
        EvolutionTest.compile(
            folder.resolve("wide"), members.formatted("int value, int more", "new Limit(1, 2)"));
    Version narrow =
        EvolutionTest.compile(
            folder.resolve("narrow"), members.formatted("int value", "new Limit(0)"));
    Version changed =
        EvolutionTest.compile(folder.resolve("changed"), members.formatted("String value", ""));

    byte[] stored =
        narrow
            .codec()
            .withUnknownPartsOf(List.of(Bytes.copyOf(wide.write(0))), Bytes.copyOf(narrow.write(0)))
            .toArray();

    assertThat(wide.read(stored)).isEqualTo("Limit[value=0, more=2]");
    assertUnreadable(changed, stored);
  }

  /** In a key a field at its default must look like no field, so its type is kept beside it. */
  @Test
  void zeroDoesNotBecomeAnEmptyTextInAKey() throws Exception {
    String members = "record Limit(%s value) implements Chat {} List<Chat> SAMPLES = List.of(%s);";
    Version older =
        EvolutionTest.compile(folder.resolve("old"), members.formatted("int", "new Limit(0)"));
    Version newer = EvolutionTest.compile(folder.resolve("new"), members.formatted("String", ""));

    OmittedFields omitted = older.codec().omittedFrom(older.samples().getFirst());

    List<byte[]> keys = List.of(older.codec().encodeKey(older.samples().getFirst()));
    older.codec().check(omitted, () -> keys);
    assertThatThrownBy(() -> newer.codec().check(omitted, () -> keys))
        .isInstanceOf(DecodeException.class)
        .hasMessageContaining("Limit.value");
  }

  private static void assertUnreadable(Version reader, byte[] bytes) {
    assertThatThrownBy(() -> reader.read(bytes)).isInstanceOf(DecodeException.class);
    assertThatThrownBy(() -> reader.codec().decodeStored(bytes, Object.class))
        .isInstanceOf(DecodeException.class);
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
