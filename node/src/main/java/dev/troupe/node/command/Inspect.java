package dev.troupe.node.command;

import dev.troupe.node.inspect.Inspection;
import dev.troupe.node.inspect.ProcessSummary;
import java.util.Map;
import java.util.Objects;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** {@code bin/troupe inspect}. */
@Command(name = "inspect", description = "Shows one process, on any node.")
final class Inspect extends AdminCommand {
  @Parameters(paramLabel = "PID", description = "Such as n1.4128.")
  private String pid = "";

  @Override
  public Integer call() {
    show("inspect", Map.of("pid", pid), Inspection.class, this::print);
    return 0;
  }

  private void print(Inspection found) {
    ProcessSummary process = found.process();
    String more = found.linkCount() > found.links().size() ? " ..." : "";
    say(
        new TextTable("pid", process.pid())
            .add("behavior", process.behavior())
            .add("names", process.names().isEmpty() ? "none" : String.join(" ", process.names()))
            .add("parent", Objects.requireNonNullElse(found.parent(), "none"))
            .add(
                "now",
                found.running() ? "in a handler, for " + found.runningMillis() + " ms" : "waiting")
            .add("mailbox", process.mailbox() + " messages, " + process.mailboxBytes() + " bytes")
            .add("handled", found.handled())
            .add("links", found.linkCount() + " " + String.join(" ", found.links()) + more));
    found.stack().forEach(frame -> say("  at %s", frame));
  }
}
