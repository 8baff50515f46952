package dev.troupe.cluster.codec;

import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.cluster.codec.ValueTree.Fields;
import dev.troupe.process.Bytes;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The vocabularies here are those of versions that know only some fields of a note. */
class VocabularyTest {
  record Note(String title, String owner, String colour) {}

  record Folder(String name, List<Note> notes) {}

  private final Codec codec = new Codec().register(Folder.class);

  @Test
  void onlyTheTypesThatItListsLoseFields() {
    Bytes folder = brief(new Folder("work", List.of(new Note("plan", "ada", ""))));

    assertThat(knowing("title").withoutUnknownFields(folder))
        .isEqualTo(brief(new Folder("work", List.of(new Note("plan", "", "")))));
    assertThat(codec.vocabularyOf(brief(new Folder("", List.of()))).withoutUnknownFields(folder))
        .isEqualTo(folder);
  }

  @Test
  void unknownFieldsAreTakenFromTheOtherValueAlsoWhereItLacksThem() {
    Bytes grafted =
        knowing("title")
            .withUnknownPartsOf(
                brief(new Note("old", "ada", "")),
                brief(new Note("new", "bob", "red")),
                Vocabulary.NONE);

    assertThat(grafted).isEqualTo(brief(new Note("new", "ada", "")));
  }

  @Test
  void butNotThoseThatItsAuthorDidNotKnowEither() {
    Bytes grafted =
        knowing("title")
            .withUnknownPartsOf(
                brief(new Note("old", "ada", "")),
                brief(new Note("new", "bob", "red")),
                knowing("title", "owner"));

    assertThat(grafted).isEqualTo(brief(new Note("new", "ada", "red")));
  }

  /** C725. */
  @Test
  void itemsThatLookTheSameAreNotMatchedByChance() {
    var plain = new Note("plan", "", "");
    var owned = new Note("plan", "ada", "");
    Vocabulary old = knowing("title");

    assertThat(
            old.withUnknownPartsOf(
                brief(List.of(owned, plain)), brief(List.of(plain)), Vocabulary.NONE))
        .isEqualTo(brief(List.of(plain)));
    assertThat(
            old.withUnknownPartsOf(
                brief(Set.of(owned, plain)), brief(Set.of(plain)), Vocabulary.NONE))
        .isEqualTo(brief(Set.of(owned, plain)));
  }

  private Vocabulary knowing(String... fields) {
    var note = (Fields) ValueTree.parse(codec.encode(new Note("", "", "")));
    var out = ByteBuffer.allocate((2 + fields.length) * Integer.BYTES);
    out.putInt(note.type()).putInt(fields.length);
    Stream.of(fields).mapToInt(ValueKind::tag).sorted().forEach(out::putInt);
    return Vocabulary.decode(Bytes.copyOf(out.array()));
  }

  private Bytes brief(Object value) {
    return Bytes.copyOf(codec.encodeBriefly(value));
  }
}
