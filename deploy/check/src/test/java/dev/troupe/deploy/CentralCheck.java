package dev.troupe.deploy;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import javax.xml.parsers.DocumentBuilderFactory;
import javax.xml.xpath.XPath;
import javax.xml.xpath.XPathFactory;
import org.junit.jupiter.api.Test;

/** What Maven Central demands of each artifact, apart from its signature. */
class CentralCheck {
  private static final List<String> ELEMENTS =
      List.of(
          "groupId",
          "artifactId",
          "version",
          "name",
          "description",
          "url",
          "licenses/license/name",
          "licenses/license/url",
          "developers/developer/name",
          "developers/developer/email",
          "scm/connection",
          "scm/developerConnection",
          "scm/url");

  @Test
  void eachArtifactHasItsMetadataSourcesJavadocAndChecksums() throws Exception {
    List<Path> poms;
    try (var files = Files.walk(Path.of("../../target/release/repository"))) {
      poms = files.filter(file -> file.toString().endsWith(".pom")).toList();
    }
    assertThat(poms).hasSizeGreaterThan(10);
    XPath xpath = XPathFactory.newInstance().newXPath();
    for (Path pom : poms) {
      var xml = DocumentBuilderFactory.newInstance().newDocumentBuilder().parse(pom.toFile());
      for (String element : ELEMENTS) {
        assertThat(xpath.evaluate("/project/" + element, xml))
            .as("%s of %s", element, pom)
            .isNotBlank()
            .doesNotContain("${", "SNAPSHOT");
      }
      assertThat(xpath.evaluate("/project/url", xml))
          .isEqualTo(System.getenv("TROUPE_PROJECT_URL"));
      assertThat(xpath.evaluate("/project/scm/connection", xml))
          .isEqualTo("scm:git:" + System.getenv("TROUPE_GIT_URL"));
      boolean isLibrary = !xpath.evaluate("/project/packaging", xml).equals("pom");
      for (String end :
          isLibrary ? List.of(".pom", ".jar", "-sources.jar", "-javadoc.jar") : List.of(".pom")) {
        for (String checksum : List.of("", ".md5", ".sha1")) {
          assertThat(Path.of(pom.toString().replaceFirst("\\.pom$", end) + checksum))
              .isNotEmptyFile();
        }
      }
    }
  }
}
