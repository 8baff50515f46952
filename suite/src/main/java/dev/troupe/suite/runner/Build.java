package dev.troupe.suite.runner;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;

/** The build that {@code bin/test} has started, which may go on beside the first tests. */
final class Build {
  private final Path root;
  private final List<Path> unbuilt;
  private final BooleanSupplier isRunning;
  private boolean ended;

  Build(Path root, List<String> modules, BooleanSupplier isRunning) {
    this.root = root;
    this.unbuilt = new ArrayList<>(modules.stream().map(root::resolve).toList());
    this.isRunning = isRunning;
  }

  /** The folders of the modules that have been built since the last call. */
  List<Path> takeBuilt() {
    ended = !isRunning.getAsBoolean();
    // Maven writes this file last in each module.
    List<Path> built =
        unbuilt.stream().filter(it -> Files.exists(it.resolve("target/dependency-tree"))).toList();
    unbuilt.removeAll(built);
    return built;
  }

  /** Whether {@link #takeBuilt} has given all that it will. */
  boolean hasEnded() {
    return ended;
  }

  boolean hasFailed() {
    return ended && !(unbuilt.isEmpty() && Files.exists(root.resolve("target/build-passed")));
  }
}
