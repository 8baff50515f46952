package dev.troupe.node.command;

import dev.troupe.node.inspect.ProcessSummary;
import dev.troupe.node.inspect.ProcessTree;
import java.util.HashMap;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code bin/troupe tree}. */
@Command(
    name = "tree",
    description = "Shows a node's supervision trees, with many like siblings on one line.")
final class ShowTree extends AdminCommand {
  @Parameters(arity = "0..1", paramLabel = "PID", description = "Only this one and those below it.")
  private @Nullable String pid;

  @Option(names = "--node", paramLabel = "NODE", description = "Another node of the cluster.")
  private @Nullable String node;

  @Override
  public Integer call() {
    var arguments = new HashMap<String, String>();
    if (pid != null) {
      arguments.put("pid", pid);
    } else if (node != null) {
      arguments.put("node", node);
    }
    show("tree", arguments, ProcessTree.class, this::print);
    return 0;
  }

  private void print(ProcessTree tree) {
    say("%s", tree.node());
    tree.roots().forEach(root -> print(root, "  "));
    if (tree.more()) {
      say("Some are left out. Give a PID to see those below it.");
    }
  }

  private void print(ProcessTree.Branch branch, String indent) {
    ProcessSummary process = branch.process();
    String one = (process.pid() + " " + String.join(" ", process.names())).strip();
    String waiting = branch.mailbox() == 0 ? "" : ", " + branch.mailbox() + " waiting";
    if (branch.count() == 1) {
      say("%s%s  %s%s", indent, one, process.behavior(), waiting);
    } else {
      say("%s%d x %s%s, such as %s", indent, branch.count(), process.behavior(), waiting, one);
    }
    branch.children().forEach(child -> print(child, indent + "  "));
  }
}
