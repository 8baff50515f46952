package dev.troupe.examples.tutorial;

import dev.troupe.examples.tutorial.Limiter.Message;
import dev.troupe.examples.tutorial.Limiter.Take;
import dev.troupe.names.KeepAlive;
import dev.troupe.node.Node;
import dev.troupe.process.CallFailedException;
import dev.troupe.state.SharedCounter;
import dev.troupe.state.WriteOutcome;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletionException;

/** The tutorial's last step: one node of a cluster. Its argument is a troupe.properties. */
public final class Gate {
  private static final String USAGE =
      "Type: take CUSTOMER TOKENS, where CUSTOMER, or used CUSTOMER";

  private final Node node;
  private final KeepAlive<Message> limiters;

  private Gate(Node node) {
    this.node = node;
    limiters = node.keepAlive("limiter", customer -> new Limiter());
  }

  static void main(String[] arguments) {
    if (arguments.length != 1) {
      System.err.println("Give me a troupe.properties, as docs/tutorial.md shows.");
      System.exit(2);
    }
    try (Node node = Node.fromFile(Path.of(arguments[0])).messages(Message.class).start()) {
      var gate = new Gate(node);
      node.awaitReady(Duration.ofMinutes(10));
      node.whenStopped().thenRunAsync(() -> System.exit(0)); // As after 'bin/troupe drain'.
      IO.println(node.id().name() + " is ready. " + USAGE);
      for (String line; (line = IO.readln()) != null; ) {
        IO.println(gate.answer(line.strip().split(" +")));
      }
    }
  }

  private String answer(String[] words) {
    try {
      return switch (words[0] + "/" + words.length) {
        case "take/3" -> take(words[1], Integer.parseInt(words[2]));
        case "where/2" -> where(words[1]);
        case "used/2" -> usage(words[1]).read().join() + " tokens";
        default -> USAGE;
      };
    } catch (CallFailedException | CompletionException | IllegalArgumentException failure) {
      return "failed: " + failure.getMessage();
    }
  }

  private String take(String customer, int tokens) {
    var limiter = limiters.get(customer);
    boolean allowed = limiter.call(reply -> new Take(tokens, reply), Duration.ofSeconds(10));
    return allowed ? "allowed, " + bill(customer, tokens) : "denied";
  }

  private String bill(String customer, int tokens) {
    return switch (usage(customer).add(tokens).outcome().join()) {
      case WriteOutcome.Acknowledged _ -> "and billed";
      case WriteOutcome.Refused refused -> "but not billed: " + refused.why();
      case WriteOutcome.Unknown _ -> "and perhaps billed";
    };
  }

  private SharedCounter usage(String customer) {
    return node.state().counter("used/" + customer);
  }

  private String where(String customer) {
    var holder = limiters.get(customer).whereIs().join();
    return holder.map(pid -> "on " + pid.node().name()).orElse("nowhere");
  }
}
