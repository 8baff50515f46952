package dev.troupe.verify.remote;

import dev.troupe.cluster.Cluster;
import dev.troupe.cluster.Factory;
import dev.troupe.node.Node;
import dev.troupe.process.Bytes;
import dev.troupe.process.MailboxLimit;
import dev.troupe.process.Pid;
import dev.troupe.process.Script;
import dev.troupe.process.SpawnOptions;
import dev.troupe.verify.nodes.Console;
import dev.troupe.verify.nodes.NodeProgram;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;

/**
 * What each node of {@link RemoteFaultsTest} does, on the public API alone. Its processes come in
 * named groups, each with a {@link Tally}.
 */
final class Witness {
  static final int PAIRS = 10;

  private static final Duration PATIENCE = Duration.ofSeconds(60);
  private static final Factory<String, Partner.Message> SINK =
      new Factory<>("sink", String.class, Partner.Message.class);
  private static final Factory<String, Long> SLOW = new Factory<>("slow", String.class, Long.class);

  static final class Program implements NodeProgram {
    @Override
    public void start(Node node, Console console) {
      Witness witness = new Witness(node);
      console.on("get", words -> witness.tally(words.get(0)).get(words.get(1)));
      console.on("do", witness::obey);
    }
  }

  private final Node node;
  private final Cluster cluster;
  private final Map<String, Tally> tallies = new ConcurrentHashMap<>();
  private final Map<String, List<Pid<Partner.Message>>> partners = new ConcurrentHashMap<>();
  private final List<Pid<?>> temporary = new ArrayList<>();
  private List<?> samples = List.of();

  private Witness(Node node) {
    this.node = node;
    this.cluster = node.cluster();
    cluster.define(Partner.FACTORY, group -> new Partner(tally(group)));
    cluster.define(Crowd.FACTORY, _ -> Crowd.host());
    cluster.define(SINK, _ -> (_, _) -> {});
    cluster.define(SLOW, group -> (_, number) -> takeSlowly(tally(group), number));
  }

  private synchronized String obey(List<String> line) throws Exception {
    String[] words = line.toArray(String[]::new);
    switch (words[0]) {
      case "pair" -> IntStream.range(0, PAIRS).forEach(_ -> pair(words[1], words[2]));
      case "large" -> first(words[1]).send(new Partner.SendLarge(Integer.parseInt(words[2])));
      case "relay" ->
          first(words[1]).send(new Partner.Relay(samples.get(Integer.parseInt(words[2]))));
      case "load" -> load(Path.of(words[1]));
      case "spin" -> spin();
      case "flood" -> flood(words[1], words[2]);
      case "offer" -> offer(words[1], words[2], Integer.parseInt(words[3]));
      case "crowd" -> watchCrowd(words[1], words[2], Integer.parseInt(words[3]));
      case "clear" -> clear();
      default -> throw new IllegalArgumentException(words[0]);
    }
    return "done";
  }

  private void pair(String group, String otherNode) {
    var near = node.spawn(new Partner(tally(group)));
    var far = cluster.start(otherNode, Partner.FACTORY, group, PATIENCE);
    near.<Boolean>call(replyTo -> new Partner.Meet(far, replyTo), PATIENCE);
    far.<Boolean>call(replyTo -> new Partner.Meet(near, replyTo), PATIENCE);
    node.sendAll(List.of(near, far), new Partner.Begin());
    partners.computeIfAbsent(group, _ -> new ArrayList<>()).add(near);
    temporary.addAll(List.of(near, far));
  }

  private void load(Path classes) throws Exception {
    Class<?> chat = new URLClassLoader(new URL[] {classes.toUri().toURL()}).loadClass("Chat");
    cluster.register(chat);
    samples = (List<?>) chat.getField("SAMPLES").get(null);
  }

  private void spin() {
    Script<String> spinner =
        _ -> {
          while (!Thread.interrupted()) {
            Thread.onSpinWait();
          }
        };
    for (int left = Math.min(2 * Runtime.getRuntime().availableProcessors(), 16);
        left > 0;
        left--) {
      temporary.add(node.spawn(spinner));
    }
  }

  /** Sends to a node as fast as allowed, and has a group copy all its messages there as well. */
  private void flood(String group, String otherNode) {
    var sink = cluster.start(otherNode, SINK, "", PATIENCE);
    var message = new Partner.Numbered(0, Bytes.copyOf(new byte[1000]));
    node.sendAll(partners.getOrDefault(group, List.of()), new Partner.CopyTo(sink));
    Script<String> flooder =
        _ -> {
          while (true) {
            sink.send(message);
          }
        };
    temporary.add(node.spawn(flooder));
  }

  private void offer(String group, String otherNode, int count) {
    SpawnOptions small = SpawnOptions.LINKED.withMailbox(new MailboxLimit(200, 1 << 20));
    Script<String> offerer =
        self -> {
          Pid<Long> slow = cluster.start(self, otherNode, SLOW, group, small, PATIENCE);
          for (long number = 0; number < count; number++) {
            tally(group).add(slow.offer(number, PATIENCE) ? "offered" : "faults", 1);
          }
        };
    node.spawn(offerer);
  }

  private void takeSlowly(Tally tally, long number) {
    tally.add(number == tally.get("received") ? "received" : "faults", 1);
    if (number % 100 == 0) {
      node.sleep(Duration.ofMillis(2));
    }
  }

  private void watchCrowd(String group, String otherNode, int count) {
    List<Pid<String>> crowd =
        cluster
            .start(otherNode, Crowd.FACTORY, "", PATIENCE)
            .call(replyTo -> new Crowd.Gather(count, replyTo), PATIENCE);
    crowd.forEach(target -> temporary.add(node.spawn(new Crowd.Watcher(target, tally(group)))));
  }

  private void clear() {
    temporary.forEach(node::kill);
    temporary.clear();
  }

  private Pid<Partner.Message> first(String group) {
    return partners.getOrDefault(group, List.of()).getFirst();
  }

  private Tally tally(String group) {
    return tallies.computeIfAbsent(group, _ -> new Tally());
  }
}
