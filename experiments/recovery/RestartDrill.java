package dev.troupe.tidewire.load;

import dev.troupe.names.Placement;
import dev.troupe.node.Node;
import dev.troupe.process.Pid;
import dev.troupe.process.supervision.RestartLimit;
import dev.troupe.process.WorkClass;
import dev.troupe.tidewire.chat.Chat;
import dev.troupe.tidewire.chat.Hooks;
import dev.troupe.tidewire.chat.session.ChatParts;
import dev.troupe.tidewire.chat.Post;
import dev.troupe.topics.EntityTopics;
import dev.troupe.topics.Event;
import dev.troupe.topics.From;
import dev.troupe.topics.Receipt;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;

/**
 * One node of a drill, not code to merge: FOLDER INDEX NODES ROOMS MODE. "fill" starts this node's
 * rooms and posts to them. After a kill of all, "wait" lets them start by themselves, "attach" also
 * subscribes to each from two nodes, and "list" only reads all heads, a shard at a time.
 */
public final class RestartDrill {
  private static final int POSTS_A_ROOM = 3;

  @SuppressWarnings("unchecked")
  public static void main(String[] args) throws Exception {
    Path folder = Path.of(args[0]);
    if (args.length == 1) {
      Certificates.make(folder.resolve("certificates"));
      return;
    }
    int index = Integer.parseInt(args[1]);
    int nodes = Integer.parseInt(args[2]);
    int rooms = Integer.parseInt(args[3]);
    String mode = args[4];
    String[] all = IntStream.range(0, nodes).mapToObj(n -> "127.0.0.1:" + (7400 + n)).toArray(String[]::new);
    Node node =
        Certificates.builder(folder.resolve("certificates"))
            .name("n" + index)
            .zone("z" + index)
            .address(all[index])
            .seeds(all)
            .dataFolder(folder.resolve("n" + index))
            .messages(Chat.MESSAGES.toArray(Class<?>[]::new))
            .start();
    if (mode.equals("fill")) {
      node.found(nodes);
    }
    node.awaitReady(Duration.ofMinutes(5));
    var chat = new Chat(node, new RestartLimit(3, Duration.ofSeconds(5)), Chat.KEEP_POSTS, Hooks.none());
    say("ready");
    var field = Chat.class.getDeclaredField("parts");
    field.setAccessible(true);
    var topics = (EntityTopics<?, Post>) ((ChatParts) field.get(chat)).rooms();
    switch (mode) {
      case "fill" -> {
        chat.whenMembersAreListed().join();
        var starts = new Window("Starting");
        for (int i = 0; i < rooms; i++) {
          String room = "r" + (i * nodes + index);
          starts.run(() -> chat.room(room).start(Placement.NEAR_CALLER));
        }
        starts.finish();
        for (int round = 0; round < POSTS_A_ROOM; round++) {
          var posts = new Window("Posting");
          for (int i = 0; i < rooms; i++) {
            String room = "r" + (i * nodes + index);
            String key = room + "-" + round;
            var post = new Post("ada", "x".repeat(120), i);
            posts.run(() -> chat.backend().publish(room, post, key).thenApply(it -> (Receipt.Accepted) it));
          }
          posts.finish();
        }
        say("done");
      }
      case "attach" -> {
        var live = new AtomicLong();
        for (int first = 0; first < rooms; first += 16) {
          Pid<Event<Post>> reader =
              node.spawn((_, event) -> live.addAndGet(event instanceof Event.Live ? 1 : 0));
          for (int i = first; i < Math.min(rooms, first + 16); i++) {
            for (int other = 0; other < 2; other++) {
              String room = "r" + (i * nodes + (index + other) % nodes);
              WorkClass.RECOVERY.run(() -> topics.get(room).subscribe(reader, From.now(), it -> it));
            }
          }
          while (2L * first - live.get() > 8192) {
            Thread.sleep(5);
          }
        }
        while (live.get() < 2L * rooms) {
          Thread.sleep(10);
        }
        say("done");
      }
      default -> {}
    }
    while (true) {
      Thread.sleep(200);
      say("running " + topics.entities().localCount());
    }
  }

  private static double now() {
    return ManagementFactory.getRuntimeMXBean().getUptime() / 1000.0;
  }

  private static void say(String what) {
    System.out.println("@ " + now() + " " + what);
  }
}