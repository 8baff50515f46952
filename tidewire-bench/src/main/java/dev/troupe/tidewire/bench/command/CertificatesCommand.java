package dev.troupe.tidewire.bench.command;

import dev.troupe.tidewire.load.Certificates;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(
    name = "certificates",
    description = "Makes the TLS files for a benchmark on separate machines.")
final class CertificatesCommand implements Callable<Integer> {
  @Parameters(paramLabel = "FOLDER", description = "Copy it to every machine.")
  Path folder = Path.of("");

  @Override
  public Integer call() {
    Certificates.make(folder);
    return 0;
  }
}
