package dev.troupe.deploy;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The server's archive, and the one that adds the demo and the benchmark to it. */
class ArchivesCheck {
  private static final Pattern LINK = Pattern.compile("]\\((?!https?:|#)([^)#\\s]+)");

  @TempDir Path folder;

  @Test
  void theServerHasNoTestCodeUntilTheToolsAreUnpackedOverIt() throws Exception {
    var release = new Release(folder);
    assertThat(release.home.resolve("lib")).isDirectoryNotContaining("glob:**/testkit-*");
    assertThat(release.home.resolve("lib/tools")).doesNotExist();
    assertThat(release.home.resolve("cache")).isDirectoryContaining("glob:**.aot");
    assertThat(help(release)).contains("  serve ").doesNotContain("  demo ", "  bench ");
    assertThat(Release.outputOf(release.command(List.of("troupe", "--version"))))
        .isEqualToIgnoringNewLines("Troupe " + Release.VERSION);

    Path tools = Release.BUILT.resolve("troupe-tools-" + Release.VERSION + ".tar.gz");
    Release.run("tar", "-xzf", tools, "-C", folder);

    assertThat(release.home.resolve("lib/tools")).isDirectoryContaining("glob:**/testkit-*");
    assertThat(help(release)).contains("  serve ", "  demo ", "  bench ");
  }

  @Test
  void everyLinkOfItsManualLeadsToAFile() throws Exception {
    List<Path> pages;
    try (var files = Files.walk(new Release(folder).home)) {
      pages = files.filter(file -> file.toString().endsWith(".md")).toList();
    }
    var targets = new ArrayList<Path>();
    for (Path page : pages) {
      LINK.matcher(Files.readString(page))
          .results()
          .forEach(link -> targets.add(page.resolveSibling(link.group(1))));
    }

    assertThat(targets).anyMatch(it -> it.endsWith("monitoring/alerts.yaml"));
    assertThat(targets).filteredOn(Files::notExists).isEmpty();
  }

  @Test
  void hooksCompileWithTheManualsCommandsAndAreFound() throws Exception {
    var release = new Release(folder);
    String manual = Files.readString(release.home.resolve("docs/backend.md"));
    String commands =
        manual.lines().dropWhile(it -> !it.startsWith("javac ")).limit(4).collect(joining("\n"));
    Files.copy(
        Release.CHECKOUT.resolve("examples/hooks/Rules.java"), release.home.resolve("Rules.java"));
    ProcessBuilder shell = release.command(List.of("sh", "-ec", commands));
    shell.environment().put("PATH", Release.jdkTool("") + ":/usr/bin:/bin");
    Release.outputOf(shell.directory(release.home.toFile()));

    Path finder =
        Files.writeString(
            folder.resolve("Finder.java"),
            "void main() { ServiceLoader.load(dev.troupe.tidewire.chat.Hooks.class).forEach(IO::println); }");
    String path = "%s/rules.jar:%<s/lib/*".formatted(release.home);
    assertThat(Release.run(Release.jdkTool("java"), "-cp", path, finder)).startsWith("Rules@");
    assertThat(Release.BUILT.resolve("repository/dev/troupe/tidewire/" + Release.VERSION))
        .isDirectoryContaining("glob:**.jar");
  }

  private static String help(Release release) throws Exception {
    return Release.outputOf(release.command(List.of("tidewire", "--help")));
  }
}
