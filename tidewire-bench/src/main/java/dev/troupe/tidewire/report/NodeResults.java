package dev.troupe.tidewire.report;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** The files of one start of one node. */
record NodeResults(Result.Started started, List<Result> lines, Path ledger) {
  /** All that lie anywhere under {@code folders}. */
  static List<NodeResults> under(List<Path> folders) throws IOException {
    List<NodeResults> found = new ArrayList<>();
    for (Path file : filesUnder(folders, Result.SUFFIX)) {
      read(file).ifPresent(found::add);
    }
    if (found.isEmpty()) {
      throw new IllegalArgumentException("There is no " + Result.SUFFIX + " file under " + folders);
    }
    if (found.stream().map(each -> each.started.workload()).distinct().count() > 1) {
      throw new IllegalArgumentException(
          "The files under " + folders + " are of different workloads");
    }
    return found;
  }

  static List<Path> filesUnder(List<Path> folders, String suffix) throws IOException {
    List<Path> found = new ArrayList<>();
    for (Path folder : folders) {
      try (Stream<Path> files = Files.walk(folder)) {
        files.filter(each -> each.toString().endsWith(suffix)).sorted().forEach(found::add);
      }
    }
    return found;
  }

  int node() {
    return started.node();
  }

  boolean hasFinished() {
    return last(Result.Finished.class).isPresent();
  }

  <R extends Result> Stream<R> all(Class<R> kind) {
    return lines.stream().filter(kind::isInstance).map(kind::cast);
  }

  <R extends Result> Optional<R> last(Class<R> kind) {
    return all(kind).reduce((_, later) -> later);
  }

  private static Optional<NodeResults> read(Path file) throws IOException {
    String text = Files.readString(file);
    // A kill may have cut the last line short.
    List<Result> lines =
        text.substring(0, text.lastIndexOf('\n') + 1).lines().map(Result::parse).toList();
    if (lines.isEmpty() || !(lines.getFirst() instanceof Result.Started started)) {
      return Optional.empty();
    }
    String name = file.getFileName().toString().replace(Result.SUFFIX, Result.LEDGER_SUFFIX);
    return Optional.of(new NodeResults(started, lines, file.resolveSibling(name)));
  }
}
