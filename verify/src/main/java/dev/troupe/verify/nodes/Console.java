package dev.troupe.verify.nodes;

import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * A node's end of its line to the test. A request is {@code ID COMMAND WORD...}; what goes back is
 * {@code ID ok TEXT}, {@code ID failed TEXT} or {@code - event TEXT}.
 */
public final class Console {
  /** Runs on a thread of its own, so it may block. */
  public interface Command {
    /** Returns what to answer, as its {@code toString}. A future is waited for. */
    @Nullable Object run(List<String> arguments) throws Exception;
  }

  private final Map<String, Command> commands = new ConcurrentHashMap<>();

  Console() {}

  /** Defines a command. */
  public void on(String name, Command command) {
    commands.put(name, command);
  }

  /** Adds a line to {@link RealNode#events}, where the death of this node cannot erase it. */
  public void report(String event) {
    print("-", "event", event);
  }

  void serve() {
    for (String line; (line = IO.readln()) != null; ) {
      List<String> words = List.of(line.split(" "));
      Thread.ofPlatform().daemon().start(() -> obey(words));
    }
  }

  private void obey(List<String> words) {
    try {
      Command command = commands.get(words.get(1));
      if (command == null) {
        throw new IllegalArgumentException("there are only the commands " + commands.keySet());
      }
      Object result = command.run(words.subList(2, words.size()));
      print(words.getFirst(), "ok", result instanceof CompletableFuture<?> it ? it.get() : result);
    } catch (Exception | Error failure) {
      LoggerFactory.getLogger(Console.class).warn("Command {} failed", words, failure);
      print(words.getFirst(), "failed", failure);
    }
  }

  private static void print(String id, String kind, @Nullable Object text) {
    IO.println(id + " " + kind + " " + String.valueOf(text).replaceAll("\\R", " "));
  }
}
