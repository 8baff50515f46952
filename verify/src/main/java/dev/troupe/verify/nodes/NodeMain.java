package dev.troupe.verify.nodes;

import dev.troupe.cluster.view.Member;
import dev.troupe.node.Node;
import dev.troupe.node.NodeBuilder;
import java.nio.file.Path;
import java.util.stream.Collectors;

/**
 * The main class of a {@link RealNode}. Its arguments are a settings file and a program's class.
 */
final class NodeMain {
  private NodeMain() {}

  public static void main(String[] arguments) {
    try {
      var constructor = Class.forName(arguments[1]).getDeclaredConstructor();
      constructor.setAccessible(true);
      run(Path.of(arguments[0]), (NodeProgram) constructor.newInstance());
    } catch (ReflectiveOperationException | RuntimeException | Error failure) {
      failure.printStackTrace();
      Runtime.getRuntime().halt(1);
    }
  }

  private static void run(Path settings, NodeProgram program) {
    NodeBuilder builder = Node.fromFile(settings);
    program.configure(builder);
    try (Node node = builder.start()) {
      var console = new Console();
      console.on("ready", _ -> node.awaitReady(RealNode.PATIENCE));
      console.on(
          "members", _ -> String.join(" ", node.cluster().view().orElseThrow().members().keySet()));
      console.on(
          "reachable",
          _ ->
              node.cluster().reachable().stream()
                  .map(Member::name)
                  .collect(Collectors.joining(" ")));
      console.on("drain", _ -> node.drain());
      console.on("leave", _ -> node.leave());
      console.on("down", names -> node.declareDown(names.getFirst()));
      program.start(node, console);
      console.serve();
    }
  }
}
