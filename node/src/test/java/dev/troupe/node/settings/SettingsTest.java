package dev.troupe.node.settings;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.troupe.cluster.view.Address;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class SettingsTest {
  private final SettingsSheet sheet = new SettingsSheet();

  @TempDir Path folder;

  @BeforeEach
  void readAGoodFile() throws IOException {
    String text =
        """
        name = n1
        address = 10.0.0.1:7400
        seeds = 10.0.0.2:7400, troupe.internal:7400
        data = data
        tls.certificate = n1.pem
        tls.key = n1.key
        tls.authority = ca.pem
        """;
    sheet.readFile(Files.writeString(folder.resolve("troupe.properties"), text));
  }

  @Test
  void pathsInAFileAreRelativeToIt() {
    assertThat(Settings.from(sheet).dataFolder()).contains(folder.resolve("data"));
  }

  /** D273. */
  @Test
  void variablesThatKubernetesMakesForAServiceAreIgnoredButMistakesAreNot() {
    sheet.readEnvironment(
        Map.of(
            "TROUPE_NODE_SERVICE_HOST", "10.0.0.9",
            "TROUPE_NODE_SERVICE_PORT", "7400",
            "TROUPE_NODE_ADMIN_SERVICE_PORT_HTTP", "7500",
            "TROUPE_NODE_PORT", "tcp://10.0.0.9:7400",
            "TROUPE_NODE_PORT_7400_TCP_PROTO", "tcp",
            "TROUPE_NODE_ZONE", "b"));

    assertThat(Settings.from(sheet).zone()).isEqualTo("b");
    assertThatThrownBy(() -> sheet.readEnvironment(Map.of("TROUPE_NODE_PORT", "7400")))
        .hasMessageContaining("Unknown setting");
  }

  /** D55. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "data = data # the fast disk",
        "data = data ; the fast disk",
        "data = data;",
        "data = data#fast disk",
        "data = data,",
        "data = data\u00A0",
        "data = \u200Bdata",
        "data = data zone = a",
        "data = \"data\"",
        "data = ~/data",
        "data = file:./data",
        "data = $HOME/data",
        "data = ${DATA}",
        "data = %DATA%",
        "data = {{ .Values.data }}",
        "data = D:\\troupe",
        "machine = $HOSTNAME",
        "address = ${HOST}:7400",
        "address = tcp://10.0.0.1:7400",
        "address = 10.0.0.1:7400 # was 10.0.0.9:7400"
      })
  void theSyntaxOfAnotherFormatIsRefused(String line) throws IOException {
    Path file = Files.writeString(folder.resolve("edited.properties"), line);
    sheet.readFile(file);

    assertThatIllegalArgumentException()
        .isThrownBy(() -> Settings.from(sheet))
        .withMessageContainingAll("Bad setting " + line.split(" ", 2)[0], file.toString());
  }

  /** D755. */
  @Test
  void anEmptyDataFolderIsRefusedFromAnySource() {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> sheet.readEnvironment(Map.of("TROUPE_NODE_DATA", "")))
        .withMessageContaining("Bad setting data (from TROUPE_NODE_DATA): it is empty");
    assertThatIllegalArgumentException().isThrownBy(() -> sheet.set("data", " "));
  }

  @Test
  void aMemberOfAClusterNeedsOne() throws IOException {
    Path file = folder.resolve("troupe.properties");
    var without = new SettingsSheet();
    without.readFile(Files.writeString(file, Files.readString(file).replace("data = data", "")));

    assertThatIllegalArgumentException()
        .isThrownBy(() -> Settings.from(without))
        .withMessageContaining("'data' is missing");
  }

  @Test
  void twoDataFoldersInOneFileAreRefused() throws IOException {
    Path file = Files.writeString(folder.resolve("edited.properties"), "data = a\ndata = b\n");

    assertThatIllegalArgumentException()
        .isThrownBy(() -> sheet.readFile(file))
        .withMessageContaining("data is given twice");
  }

  @Test
  void springsSpellingOfAVariableIsTaken() {
    sheet.readEnvironment(Map.of("TROUPE_NODE_UNSAFESINGLECOPY", "True"));

    assertThat(Settings.from(sheet).copies()).isOne();
  }

  @Test
  void aFolderThatExistsOrThatTheProgramGivesMayHaveAnyName() throws IOException {
    Path odd = Files.createDirectory(folder.resolve("disk #2"));
    sheet.readFile(Files.writeString(folder.resolve("odd.properties"), "\uFEFFdata = disk #2"));
    assertThat(Settings.from(sheet).dataFolder()).contains(odd);

    sheet.set("data", "$new");
    assertThat(Settings.from(sheet).dataFolder()).contains(Path.of("$new"));
  }

  /** D55. */
  @Test
  void aFileWithNoSettingsIsRefused() throws IOException {
    Path file = Files.writeString(folder.resolve("empty.properties"), "# to do\n");

    assertThatIllegalArgumentException()
        .isThrownBy(() -> sheet.readFile(file))
        .withMessageContainingAll(file.toString(), "no settings");
  }

  /** D55. It is what a template leaves of a variable that is not set. */
  @Test
  void anEmptyDataFolderInAFileIsRefused() throws IOException {
    Path file = Files.writeString(folder.resolve("template.properties"), "data =\n");

    assertThatIllegalArgumentException()
        .isThrownBy(() -> sheet.readFile(file))
        .withMessageContainingAll("Bad setting data", file.toString());
  }

  @Test
  void theEnvironmentOverridesAFile() {
    sheet.readEnvironment(Map.of("TROUPE_NODE_SEEDS", "other:1", "HOME", "/home"));

    assertThat(Settings.from(sheet).network().orElseThrow().seeds())
        .containsExactly(new Address("other", 1));
  }

  @Test
  void anUnknownSettingIsNamedWithItsOrigin() throws IOException {
    Path file = Files.writeString(folder.resolve("typo.properties"), "sedes = a:1");

    assertThatIllegalArgumentException()
        .isThrownBy(() -> sheet.readFile(file))
        .withMessageContainingAll("'sedes'", file.toString(), "seeds");
    assertThatIllegalArgumentException()
        .isThrownBy(() -> sheet.readEnvironment(Map.of("TROUPE_NODE_NAEM", "n2")))
        .withMessageContainingAll("TROUPE_NODE_NAEM", "TROUPE_NODE_NAME");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          address            | nowhere      | Bad setting address = nowhere (from the builder)
          address            | 0.0.0.0:7400 | set 'bind'
          name               | a/b          | is not a name
          workers            | -1           | a whole number from 1
          unsafe-single-copy | yes          | write true or false
          address            | ""           | 'address' is missing
          seeds              | ""           | 'seeds' is missing
          tls.key            | ""           | bin/troupe init
          insecure-plaintext | true         | Remove one or the other
          """)
  void aBadOrMissingSettingIsExplained(String setting, String value, String explanation) {
    sheet.set(setting, value);

    assertThatIllegalArgumentException()
        .isThrownBy(() -> Settings.from(sheet))
        .withMessageContaining(explanation);
  }

  @ParameterizedTest
  @EnumSource
  void everySettingIsDocumented(Setting setting) {
    assertThat(Path.of("../docs/configuration.md")).content().contains("`" + setting.key() + "`");
  }
}
