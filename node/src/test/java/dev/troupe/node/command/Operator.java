package dev.troupe.node.command;

import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** Runs {@code bin/troupe} in this JVM, for the node that has these settings. */
record Operator(Path settings) {
  record Result(int status, String out, String err) {
    List<String> lines() {
      return out.lines().toList();
    }
  }

  Result run(String... words) {
    var out = new StringWriter();
    var err = new StringWriter();
    int status =
        Troupe.commandLine()
            .setOut(new PrintWriter(out, true))
            .setErr(new PrintWriter(err, true))
            .execute(
                Stream.concat(Stream.of(words), Stream.of("-c", settings.toString()))
                    .toArray(String[]::new));
    return new Result(status, out.toString(), err.toString());
  }
}
