package dev.troupe.verify.operations;

import dev.troupe.names.KeepAliveOptions;
import dev.troupe.node.Node;
import dev.troupe.node.NodeBuilder;
import dev.troupe.process.Behavior;
import dev.troupe.process.Context;
import dev.troupe.process.MailboxLimit;
import dev.troupe.process.Pid;
import dev.troupe.process.SpawnOptions;
import dev.troupe.process.supervision.Backoff;
import dev.troupe.process.supervision.DynamicSupervisorSpec;
import dev.troupe.process.supervision.RestartLimit;
import dev.troupe.state.Kind;
import dev.troupe.state.State;
import dev.troupe.verify.nodes.Console;
import dev.troupe.verify.nodes.NodeProgram;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import jdk.jfr.Recording;

/** A node with something of everything for an operator to find. */
final class Shop implements NodeProgram {
  static final int CLERKS = 3000;

  static final class Clerk implements Behavior<String> {
    @Override
    public void onMessage(Context<String> self, String order) {
      switch (order) {
        case "crash" -> throw new IllegalStateException("as ordered");
        case "stall" -> self.processes().sleep(Duration.ofHours(1));
        case "bustle" -> self.sendAfter(Duration.ofMillis(2), order);
        default -> {}
      }
    }
  }

  /** A cut between two is to last while the operator looks at it. */
  @Override
  public void configure(NodeBuilder builder) {
    builder.set("detours", "false");
  }

  @Override
  public void start(Node node, Console console) {
    var recording = new Recording();
    recording.start();
    var tills = node.keepAlive("till", _ -> new Clerk());
    var clerks =
        node.supervise(DynamicSupervisorSpec.<Integer, String>of("clerks", _ -> new Clerk()));
    var safes =
        node.keepAlive(
            "safe",
            _ -> new Clerk(),
            KeepAliveOptions.DEFAULT
                .withRestartLimit(new RestartLimit(0, Duration.ofSeconds(1)))
                .withRest(Backoff.between(Duration.ofHours(1), Duration.ofHours(1))));
    console.on("break-safe", id -> safes.get(id.getFirst()).sendTracked("crash"));
    console.on("till", id -> tills.get(id.getFirst()).start());
    console.on("tell-till", words -> tills.get(words.getFirst()).sendTracked(words.getLast()));
    console.on(
        "staff",
        _ -> {
          IntStream.range(0, CLERKS).forEach(clerk -> clerks.startChild(clerk).join());
          clerks.startChild(1).join().send("bustle");
          clerks.startChild(2).join().send("crash");
          stall(
              node.spawn(
                  new Clerk(), SpawnOptions.DEFAULT.withMailbox(new MailboxLimit(10, 1 << 20))));
          return stall(clerks.startChild(0).join());
        });
    console.on(
        "register",
        name -> {
          Pid<String> holder = node.spawn(new Clerk());
          return node.name(name.getFirst(), String.class).register(holder).thenApply(_ -> holder);
        });
    console.on(
        "restock", _ -> node.state().map("stock", String.class, Kind.counter()).at("fig").add(2));
    console.on("write", _ -> write(node.state(), node.spawn(new Clerk())));
    console.on(
        "dump",
        file -> {
          try {
            recording.dump(Path.of(file.getFirst()));
            return "done";
          } catch (IOException failure) {
            return CompletableFuture.failedFuture(failure);
          }
        });
  }

  private static Pid<String> stall(Pid<String> clerk) {
    IntStream.range(0, 50).forEach(_ -> clerk.send("stall"));
    return clerk;
  }

  private static CompletableFuture<Void> write(State state, Pid<?> present) {
    return CompletableFuture.allOf(
        state.set("fruit", String.class).addAll(List.of("fig", "yam & co", "\033[2J")),
        state.map("stock", String.class, Kind.counter()).at("fig").add(40),
        state.register("motto", String.class).set("fresh"),
        state.flag("open").enable(),
        state.presence("here", String.class).track(present, "early"));
  }
}
