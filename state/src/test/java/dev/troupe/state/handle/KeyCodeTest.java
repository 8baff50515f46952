package dev.troupe.state.handle;

import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.process.Bytes;
import dev.troupe.state.Kind;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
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

  enum Tone {
    PLAIN,
    LOUD
  }

  record WithConstants(String text, Tone tone) {
    static final Pattern BLANKS = Pattern.compile(" +");
    static final WithConstants NONE = new WithConstants("", Tone.PLAIN);

    WithConstants {
      text = BLANKS.matcher(tone == Tone.LOUD ? text + "!" : text).replaceAll(_ -> " ");
    }
  }

  record ByProperty(String text) {
    ByProperty {
      text = Boolean.getBoolean("strips") ? text.strip() : text;
    }
  }

  record ByEnvironment(String text) {
    static final boolean STRIPS = System.getenv("STRIPS") != null;

    ByEnvironment {
      text = STRIPS ? text.strip() : text;
    }
  }

  static final class Switches {
    static boolean strips;

    private Switches() {}
  }

  record BySwitch(String text) {
    BySwitch {
      text = Switches.strips ? text.strip() : text;
    }
  }

  record ByTable(String text) {
    static final Map<String, String> ALIASES = new HashMap<>();

    ByTable {
      text = ALIASES.getOrDefault(text, text);
    }
  }

  /** S49. Another node would remove what the remover, with its own setting, has told apart. */
  @ParameterizedTest
  @ValueSource(classes = {ByProperty.class, ByEnvironment.class, BySwitch.class, ByTable.class})
  void codeThatMayDependOnASettingHasNone(Class<?> type) {
    assertThat(fingerprint(Kind.set(type))).isEmpty();
  }

  /** S50. They may be those of the next version, which tells apart less than the one that runs. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void filesThatCameAfterTheStartHaveNone(boolean inAJar, @TempDir Path folder) throws Exception {
    Path jar = folder.resolve("application.jar");
    try (var zip = FileSystems.newFileSystem(jar, Map.of("create", "true"))) {
      for (Class<?> type : List.of(KeyCodeTest.class, Filled.class)) {
        String name = type.getName().replace('.', '/') + ".class";
        Path copy = inAJar ? zip.getPath(name) : folder.resolve(name);
        Files.createDirectories(copy.getParent());
        try (var file = type.getResourceAsStream("/" + name)) {
          Files.copy(file, copy);
        }
      }
    }
    Files.setLastModifiedTime(jar, FileTime.fromMillis(0));
    URL[] path = {(inAJar ? jar : folder).toUri().toURL()};

    try (var loader = new URLClassLoader(path, ClassLoader.getPlatformClassLoader())) {
      assertThat(fingerprint(Kind.set(loader.loadClass(Filled.class.getName())))).isEmpty();
    }
  }

  @Test
  void constantsAreNoSettings() {
    assertThat(fingerprint(Kind.set(WithConstants.class))).isPresent();
  }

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
