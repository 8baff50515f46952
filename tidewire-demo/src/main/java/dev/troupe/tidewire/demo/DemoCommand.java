package dev.troupe.tidewire.demo;

import dev.troupe.tidewire.command.Console;
import java.io.IOException;
import java.net.URI;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "demo",
    description = "Runs five nodes on this machine, with a page on which to chat and kill them.")
final class DemoCommand implements Callable<Integer> {
  @Mixin final Console console = new Console();

  @Option(names = "--port", paramLabel = "N", description = "Of the page. Default: any free one.")
  int port;

  @Override
  public Integer call() throws IOException, InterruptedException {
    var demo = new Demo();
    Runtime.getRuntime().addShutdownHook(new Thread(demo::close));
    console.progress("Starting five nodes ...");
    try {
      URI page = demo.start(port);
      console.result("Tidewire is running. Open " + page);
      console.progress("Ctrl-C stops it, and leaves nothing behind.");
    } catch (IllegalStateException failure) {
      if (!demo.isClosed()) {
        throw failure;
      }
    }
    Thread.currentThread().join(); // Until a signal ends the JVM.
    return 0;
  }
}
