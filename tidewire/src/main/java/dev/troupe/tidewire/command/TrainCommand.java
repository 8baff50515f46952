package dev.troupe.tidewire.command;

import dev.troupe.tidewire.training.Training;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
    name = "train",
    description =
        "Makes the cache with which servers of this build and this Java start and recover faster.")
final class TrainCommand implements Callable<Integer> {
  @Mixin final Console console = new Console();

  /** The launcher names the file, since it is the one that must find it again. */
  @Override
  public Integer call() throws IOException, InterruptedException {
    if (!(System.getProperty("tidewire.cache") instanceof String cache)) {
      throw new IllegalStateException("Run this as 'bin/tidewire train'");
    }
    Training.run(Tidewire.class, Path.of(cache), console::progress);
    console.result(cache);
    return 0;
  }
}
