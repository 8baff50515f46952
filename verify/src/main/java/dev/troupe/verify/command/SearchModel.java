package dev.troupe.verify.command;

import dev.troupe.topics.simulation.model.ModelCheck;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Stream;
import picocli.CommandLine.Command;

/** {@code bin/verify model}. */
@Command(
    name = "model",
    description =
        "Searches every state of the model of topics, and then with each planted bug. Two minutes.")
final class SearchModel implements Callable<Integer> {
  /** Each may need 2.5 GB. */
  private static final int AT_ONCE = 2;

  @Override
  public Integer call() throws IOException, InterruptedException, ExecutionException {
    if (!ModelCheck.hasTools()) {
      System.err.println("Searching the model needs spin and gcc on the PATH. Install them.");
      return 2;
    }
    List<Callable<Boolean>> searches =
        ModelCheck.all().stream().<Callable<Boolean>>map(check -> () -> search(check)).toList();
    boolean asExpected = true;
    try (var threads = Executors.newFixedThreadPool(AT_ONCE)) {
      for (Future<Boolean> search : threads.invokeAll(searches)) {
        asExpected &= search.get();
      }
    }
    IO.println(
        asExpected ? "All scenarios are clean, and all planted bugs were caught." : "FAILED");
    return asExpected ? 0 : 1;
  }

  private static boolean search(ModelCheck check) throws IOException, InterruptedException {
    Path folder = Files.createTempDirectory("troupe-model-");
    String found = check.search(folder);
    if (!found.equals(check.expected())) {
      IO.println(
          "VIOLATION %s: expected %s, but found %s. See %s"
              .formatted(check, check.expected(), found, folder));
      return false;
    }
    IO.println("ok  %-24s %s".formatted(found, check));
    try (Stream<Path> files = Files.list(folder)) {
      for (Path file : files.toList()) {
        Files.delete(file);
      }
    }
    Files.delete(folder);
    return true;
  }
}
