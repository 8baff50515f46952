package dev.troupe.tidewire.bench.command;

import dev.troupe.tidewire.command.Tidewire;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.Arrays;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** One use of the command line, in this JVM. */
record Invocation(int status, String out, String err) {
  /** Nodes that live for seconds and share few cores are better off without the second compiler. */
  static final String QUICK_COMPILER = "-XX:TieredStopAtLevel=1";

  static Invocation of(Object... arguments) {
    var out = new StringWriter();
    var err = new StringWriter();
    int status =
        Tidewire.commandLine()
            .setOut(new PrintWriter(out, true))
            .setErr(new PrintWriter(err, true))
            .execute(Arrays.stream(arguments).map(Object::toString).toArray(String[]::new));
    return new Invocation(status, out.toString(), err.toString());
  }

  JsonNode report() {
    return JsonMapper.shared().readTree(out.lines().toList().getLast());
  }

  double number(String pointer) {
    return report().requiredAt(pointer).doubleValue();
  }
}
