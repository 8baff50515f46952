package dev.troupe.topics.relay;

import dev.troupe.node.Node;
import dev.troupe.process.Behavior;
import dev.troupe.process.Context;
import dev.troupe.process.Pid;
import dev.troupe.process.runtime.Engine;
import dev.troupe.topics.*;
import dev.troupe.topics.wire.Entry;
import java.time.Duration;
import java.util.*;
import java.util.concurrent.Semaphore;
import java.util.function.Function;

/**
 * The way from a relay to the clients, alone and on one worker: 66,667 forwarders of 1 to 4 readers,
 * in 34,000 topics. Run it on the class path of the product, with a node's JVM options and
 * -XX:ActiveProcessorCount=1. Its arguments: forward, lend or sink; the subscribers of a topic.
 */
public class PassBench {
  static final Function<Update<String>, Update<String>> SAME = update -> update;

  static class Client {
    final long[] seen = new long[8];
  }

  static class Session implements Behavior<Update<String>>, Context.Callback<Event<String>> {
    final Client client;
    final Topics<String> kind;
    final Set<String> topics;
    Reader<String> reader;

    Session(Client client, Topics<String> kind, Set<String> topics) {
      this.client = client;
      this.kind = kind;
      this.topics = topics;
    }

    public void onStart(Context<Update<String>> self) {
      reader = kind.reader(self.pid(), SAME);
      topics.forEach(topic -> reader.add(topic, From.now()));
    }

    public void onMessage(Context<Update<String>> self, Update<String> update) throws Exception {
      reader.onUpdate(update, this);
    }

    public void accept(Event<String> event) {
      client.seen[0] += event instanceof Event.Published ? 1 : 0;
    }
  }

  static class SinkSession extends Session implements Sink<String> {
    SinkSession(Client client, Topics<String> kind, Set<String> topics) {
      super(client, kind, topics);
    }

    public Reader<String> reader() { return reader; }
    public void onPublished(Event.Published<String> published) { accept(published); }
    public List<?> readAhead() { return List.of(client, client.seen); }
  }

  public static void main(String[] arguments) throws Exception {
    String mode = arguments[0];
    int size = Integer.parseInt(arguments[1]);
    Node node = Node.builder().unsafeSingleCopy().start().awaitReady(Duration.ofMinutes(1));
    Topics<String> kind = node.topics("rooms", String.class);
    var random = new Random(1);
    List<Map<String, Position>> users = new ArrayList<>();
    while (users.size() < 66_667) users.add(new HashMap<>());
    for (int topic = 0; topic < 102_000 / size; topic++) {
      for (int member = 0; member < size; member++) {
        users.get(random.nextInt(users.size())).put(("r" + topic).intern(), new Position(0, 0));
      }
    }
    List<Client> clients = new ArrayList<>();
    while (clients.size() < 170_000) clients.add(new Client());
    List<Client> free = new ArrayList<>(clients);
    Collections.shuffle(free, random);
    Session any = null;
    for (Map<String, Position> rooms : users) {
      List<Pid<Update<String>>> readers = new ArrayList<>();
      for (int left = random.nextInt(1, 5); left > 0; left--) {
        any = mode.equals("sink")
            ? new SinkSession(free.removeLast(), kind, rooms.keySet())
            : new Session(free.removeLast(), kind, rooms.keySet());
        readers.add(node.spawn(any));
      }
      node.spawn(new Behavior<Update<String>>() {
        public void onStart(Context<Update<String>> self) {
          var feeds = new Feeds<String, Update<String>>(kind, SAME);
          feeds.lend(mode.equals("forward") ? List.of() : readers, SAME);
          feeds.follow(self.pid(), rooms);
        }

        public void onMessage(Context<Update<String>> self, Update<String> update) {
          self.sendAll(readers, update);
        }
      });
      if (random.nextInt(10) == 0) Thread.sleep(1);
    }
    var relayKind = (RelayKind) field(kind.reader(node.<Update<String>>spawn((_, _) -> {}), SAME), "kind");
    Relay[] relays = ((Map<String, Relay>) field(relayKind, "byId")).values().toArray(Relay[]::new);
    while (!Arrays.stream(relays).allMatch(Relay::isAttached)) Thread.sleep(200);
    Engine engine = relayKind.engine;
    engine.awaitQuiet(Duration.ofMinutes(1));
    long[] state = new long[4 * relays.length];
    for (int at = 0; at < relays.length; at++) {
      state[4 * at] = relays[at].attachment();
      state[4 * at + 1] = (long) field(relays[at], "epoch");
      state[4 * at + 2] = (long) field(relays[at], "offset");
    }
    int posts = 600_000 / size;
    double[] nanos = new double[12];
    for (int round = 0; round < nanos.length; round++) {
      var done = new Semaphore(0);
      long began = System.nanoTime();
      engine.execute(new Runnable() {
        int left = posts;
        int waits;

        public void run() {
          if (waits-- > 0) { // Lets the forwarders' turns and then the readers' go first.
            engine.execute(this);
            return;
          }
          waits = 1 + size / 256;
          for (int count = 0; count < (size < 100 ? 8 : 1); count++, left--) {
            int at = 4 * random.nextInt(relays.length);
            var position = new Position(state[at + 1], ++state[at + 2]);
            var published = new Event.Published<Object>(relays[at / 4].id, position, null, "text");
            relayKind.table.onFrame(state[at], new Entry(published, 100));
          }
          if (left > 0) engine.execute(this); else done.release();
        }
      });
      done.acquire();
      engine.awaitQuiet(Duration.ofMinutes(1));
      nanos[round] = (System.nanoTime() - began) / (double) posts;
    }
    double deliveries = clients.stream().mapToLong(it -> it.seen[0]).sum() / (double) posts / nanos.length;
    Arrays.sort(nanos);
    System.out.printf("%s: %.1f deliveries a post; a post takes %.0f ns at best, %.0f in the median; a delivery %.0f%n",
        mode, deliveries, nanos[0], nanos[5], nanos[5] / deliveries);
    Runtime.getRuntime().exit(0);
  }

  static Object field(Object owner, String name) throws Exception {
    var field = owner.getClass().getDeclaredField(name);
    field.setAccessible(true);
    return field.get(owner);
  }
}
