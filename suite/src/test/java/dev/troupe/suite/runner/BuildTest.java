package dev.troupe.suite.runner;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BuildTest {
  private final Path root;
  private final Build build;
  private boolean running = true;

  BuildTest(@TempDir Path root) {
    this.root = root;
    this.build = new Build(root, List.of("a", "b"), () -> running);
  }

  @Test
  void eachModuleIsGivenOnceAsSoonAsItIsBuilt() throws IOException {
    assertThat(build.takeBuilt()).isEmpty();
    write("b/target/dependency-tree");
    assertThat(build.takeBuilt()).containsExactly(root.resolve("b"));

    write("a/target/dependency-tree", "target/build-passed");
    running = false;
    assertThat(build.hasEnded()).isFalse();
    assertThat(build.takeBuilt()).containsExactly(root.resolve("a"));
    assertThat(build.hasEnded()).isTrue();
    assertThat(build.hasFailed()).isFalse();
  }

  @Test
  void aBuildThatLeavesOutAModuleHasFailed() throws IOException {
    write("a/target/dependency-tree", "target/build-passed");
    running = false;
    build.takeBuilt();

    assertThat(build.hasFailed()).isTrue();
  }

  @Test
  void aFailedFormatCheckFailsTheBuildThoughEveryModuleIsThere() throws IOException {
    write("a/target/dependency-tree", "b/target/dependency-tree");
    running = false;
    build.takeBuilt();

    assertThat(build.hasFailed()).isTrue();
  }

  private void write(String... files) throws IOException {
    for (String file : files) {
      Files.createDirectories(root.resolve(file).getParent());
      Files.createFile(root.resolve(file));
    }
  }
}
