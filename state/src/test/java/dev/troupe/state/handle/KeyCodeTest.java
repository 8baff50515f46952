package dev.troupe.state.handle;

import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.process.Bytes;
import dev.troupe.state.Kind;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** S25. Which elements and keys get a fingerprint. */
class KeyCodeTest {
  record Plain(long number, String text, Bytes bytes) {}

  record Checked(double weight, String text) {
    Checked {
      Objects.requireNonNull(text);
    }
  }

  record Stripped(String text, Bytes bytes) {
    Stripped {
      text = text.strip();
    }
  }

  record Filled(String text) {
    Filled(String text) {
      this.text = text.isEmpty() ? "none" : text;
    }
  }

  record Shown(String text) {
    @Override
    public String text() {
      return text.strip();
    }
  }

  record Nested(Optional<List<Stripped>> words) {}

  record Open(Stripped word, Object any) {}

  @ParameterizedTest
  @ValueSource(classes = {Stripped.class, Filled.class, Shown.class, Nested.class})
  void codeThatMayChangeAValueHasOne(Class<?> type) {
    assertThat(fingerprint(Kind.set(type))).isPresent().isEqualTo(fingerprint(Kind.set(type)));
    assertThat(fingerprint(Kind.map(String.class, Kind.set(type)))).isPresent();
  }

  @ParameterizedTest
  @ValueSource(classes = {String.class, Plain.class, Checked.class, Open.class, Object.class})
  void codeThatChangesNothingOrIsNotKnownInFullHasNone(Class<?> type) {
    assertThat(fingerprint(Kind.set(type))).isEmpty();
  }

  @Test
  void otherCodeHasAnother() {
    assertThat(fingerprint(Kind.set(Filled.class)))
        .isNotEqualTo(fingerprint(Kind.set(Shown.class)));
  }

  private static Optional<Bytes> fingerprint(Kind<?, ?> kind) {
    return KeyCode.of(kind).fingerprint();
  }
}
