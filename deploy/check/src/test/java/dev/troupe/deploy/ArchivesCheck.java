package dev.troupe.deploy;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The server's archive, and the one that adds the demo and the benchmark to it. */
class ArchivesCheck {
  @TempDir Path folder;

  @Test
  void theServerHasNoTestCodeUntilTheToolsAreUnpackedOverIt() throws Exception {
    var release = new Release(folder);
    assertThat(release.home.resolve("lib")).isDirectoryNotContaining("glob:**/testkit-*");
    assertThat(release.home.resolve("lib/tools")).doesNotExist();
    assertThat(release.home.resolve("cache")).isDirectoryContaining("glob:**.aot");
    assertThat(help(release)).contains("  serve ").doesNotContain("  demo ", "  bench ");

    Path tools = Release.BUILT.resolve("troupe-tools-" + Release.VERSION + ".tar.gz");
    Release.run("tar", "-xzf", tools, "-C", folder);

    assertThat(release.home.resolve("lib/tools")).isDirectoryContaining("glob:**/testkit-*");
    assertThat(help(release)).contains("  serve ", "  demo ", "  bench ");
  }

  private static String help(Release release) throws Exception {
    return Release.outputOf(release.command(List.of("tidewire", "--help")));
  }
}
