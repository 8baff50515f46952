package dev.troupe.tidewire.load;

import dev.troupe.tidewire.ledger.LedgerWriter;
import dev.troupe.tidewire.report.Result;
import java.io.IOException;
import java.io.PrintStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** The result file and the ledger of this start of the process. Results are printed as well. */
final class ResultFiles implements Consumer<Result> {
  private static final int LEDGER_BUFFER_BYTES = 32 << 20;

  private final Path folder;
  private final String prefix;
  private final Path results;
  private final LedgerWriter ledger;
  private final PrintStream out;

  ResultFiles(Path folder, String process, PrintStream out) throws IOException {
    this.folder = Files.createDirectories(folder);
    this.prefix = process + "-";
    this.out = out;
    String stem = prefix + System.currentTimeMillis();
    results = folder.resolve(stem + Result.SUFFIX);
    ledger = new LedgerWriter(folder.resolve(stem + Result.LEDGER_SUFFIX), LEDGER_BUFFER_BYTES);
  }

  /** That of the first start of a process. */
  static Path firstLedger(Path folder, String process) throws IOException {
    return all(folder, process + "-").stream()
        .filter(file -> file.toString().endsWith(Result.LEDGER_SUFFIX))
        .min(Path::compareTo)
        .orElseThrow(() -> new IllegalArgumentException(folder + " has no ledger of " + process));
  }

  /** A new file for the histories that a node reads back. */
  static LedgerWriter forHistories(Path folder, String node) throws IOException {
    String name = node + "-" + System.currentTimeMillis() + Result.STORED_SUFFIX;
    var writer = new LedgerWriter(Files.createDirectories(folder).resolve(name), 0);
    writer.writeThrough();
    return writer;
  }

  LedgerWriter ledger() {
    return ledger;
  }

  /** The files of all starts of this node. */
  List<Path> all() throws IOException {
    return all(folder, prefix);
  }

  private static List<Path> all(Path folder, String prefix) throws IOException {
    try (Stream<Path> files = Files.list(folder)) {
      return files.filter(file -> file.getFileName().toString().startsWith(prefix)).toList();
    }
  }

  @Override
  public synchronized void accept(Result result) {
    String line = result.toLine();
    try {
      Files.writeString(results, line + "\n", StandardOpenOption.CREATE, StandardOpenOption.APPEND);
    } catch (IOException e) {
      throw new UncheckedIOException("Cannot write " + results, e);
    }
    out.println(line);
  }
}
