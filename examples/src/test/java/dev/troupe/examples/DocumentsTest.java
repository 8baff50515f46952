package dev.troupe.examples;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Keeps the Markdown pages from going stale. */
class DocumentsTest {
  private static final Path README = Repository.ROOT.resolve("README.md");
  private static final Pattern JAVA_BLOCK = Pattern.compile("(?ms)^```java\n(.*?)^```");
  private static final Pattern LINK = Pattern.compile("]\\((?!https?:|#)([^)#\\s]+)[^)]*\\)");
  private static final Pattern SECTION_LINK = Pattern.compile("]\\(((?:[^):#]+\\.md)?#[^)]+)\\)");
  private static final Pattern HEADING = Pattern.compile("(?m)^#+ (.*)");
  private static final Pattern KNOWN_BUG = Pattern.compile("@KnownBug\\([^\"]*\"(\\w+)\"");
  private static final Pattern BUG = Pattern.compile("(?<![\\w/])([A-Z]\\d+)\\b");
  private static final Pattern TEST_NAME = Pattern.compile("`(\\w+Test(#\\w+)?)`");

  /**
   * A block is an excerpt, so it is compiled and run as its source is. Line breaks and indentation
   * may differ. A block that cannot run is fenced as {@code java sketch}.
   */
  @Test
  void everyJavaBlockIsQuotedFromCodeThatIsBuilt() {
    String built =
        Repository.files(".java").stream()
            .filter(file -> !file.startsWith(Repository.ROOT.resolve("experiments")))
            .map(file -> squeeze(Repository.read(file)))
            .collect(joining("\n"));
    var blocks = new ArrayList<String>();
    var unquoted = new ArrayList<String>();
    for (Path page : Repository.files(".md")) {
      if (!page.startsWith(Repository.ROOT.resolve("journal"))) { // It tells of older code.
        for (String block : find(JAVA_BLOCK, page)) {
          blocks.add(block);
          if (!built.contains(squeeze(block))) {
            unquoted.add(page + ":\n" + block);
          }
        }
      }
    }

    assertThat(blocks).isNotEmpty();
    assertThat(unquoted).as("blocks in no source file; see CONTRIBUTING.md").isEmpty();
  }

  @Test
  void everyLinkLeadsToAFile() {
    var broken = new ArrayList<String>();
    for (Path page : Repository.files(".md")) {
      find(LINK, page).stream()
          .filter(link -> !Files.exists(page.resolveSibling(link)))
          .forEach(link -> broken.add(page + " links to " + link));
    }

    assertThat(broken).isEmpty();
  }

  /** The journal is left out, so that renaming a section does not mean editing old entries. */
  @Test
  void everyLinkToASectionLeadsToAHeading() {
    var broken = new ArrayList<String>();
    for (Path page : Repository.files(".md")) {
      if (!page.startsWith(Repository.ROOT.resolve("journal"))) {
        find(SECTION_LINK, page).stream()
            .filter(link -> !leadsToAHeading(page, link))
            .forEach(link -> broken.add(page + " links to " + link));
      }
    }

    assertThat(broken).isEmpty();
  }

  @Test
  void everyTestThatThePromisesNameExists() {
    List<Path> tests = Repository.files("Test.java");
    List<String> named = find(TEST_NAME, Repository.ROOT.resolve("verify/README.md"));

    assertThat(named).isNotEmpty();
    assertThat(named).filteredOn(name -> tests.stream().noneMatch(it -> has(it, name))).isEmpty();
  }

  @Test
  void theKnownIssuesAreTheMarkedBugsAndThoseThatAreSaidToHaveNoTest() {
    List<String> marked =
        Stream.of("Test.java", "Test.kt")
            .flatMap(end -> Repository.files(end).stream())
            .filter(test -> !test.startsWith(Repository.ROOT.resolve("knownbugs")))
            .flatMap(test -> find(KNOWN_BUG, test).stream())
            .distinct()
            .toList();

    assertThat(find(BUG, knownIssues().split("### Without a test")[0]))
        .as("the known issues that have a test, against the marks")
        .containsExactlyInAnyOrderElementsOf(marked);
  }

  @Test
  void everyBugThatAVerdictNamesIsAKnownIssue() {
    assertThat(find(BUG, Repository.ROOT.resolve("docs/promises.md")))
        .filteredOn(id -> !id.matches("P[1-5]|F[1-3]"))
        .isSubsetOf(find(BUG, knownIssues()));
  }

  /** Words are counted as {@code wc -w} does. */
  @Test
  void theManualIsShort() {
    int words =
        Repository.files(".md").stream()
            .filter(page -> page.equals(README) || page.startsWith(Repository.ROOT.resolve("docs")))
            .mapToInt(page -> Repository.read(page).strip().split("\\s+").length)
            .sum();

    assertThat(words).as("words in the README and docs/").isPositive().isLessThanOrEqualTo(25_000);
  }

  private static boolean leadsToAHeading(Path page, String link) {
    String[] parts = link.split("#", 2);
    return find(HEADING, parts[0].isEmpty() ? page : page.resolveSibling(parts[0])).stream()
        .map(it -> it.toLowerCase(Locale.ROOT).replaceAll("[^\\w -]", "").replace(' ', '-'))
        .anyMatch(parts[1]::equals);
  }

  /** The name is that of a class, and may go on with {@code #method}. */
  private static boolean has(Path test, String name) {
    String[] parts = name.split("#");
    return test.endsWith(parts[0] + ".java")
        && (parts.length == 1 || Repository.read(test).contains(" " + parts[1] + "("));
  }

  private static List<String> find(Pattern pattern, Path page) {
    return find(pattern, Repository.read(page));
  }

  private static List<String> find(Pattern pattern, String text) {
    return pattern.matcher(text).results().map(it -> it.group(1)).toList();
  }

  private static String knownIssues() {
    return Repository.read(README).split("\n## Known issues\n")[1].split("\n## ")[0];
  }

  private static String squeeze(String code) {
    return code.replaceAll("\\s+", "");
  }
}
