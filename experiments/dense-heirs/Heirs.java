import dev.troupe.node.*;
import dev.troupe.process.*;
import dev.troupe.topics.*;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.nio.file.*;
import java.time.*;
import java.util.*;
import java.util.concurrent.*;
import java.util.concurrent.atomic.*;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.*;

/**
 * Six nodes in one JVM, whose shards are as dense as those of thirty.json. One stops under load.
 * Arguments: a folder, the shards, the posts to store first, and the posts a second afterwards.
 */
public class Heirs {
  @TypeName("Post") record Post(String text) {}
  @TypeName("Rooms") record Rooms(String text) {}

  static final List<Node> nodes = new ArrayList<>();
  static final List<Topics<Post>> rooms = new ArrayList<>();
  static final Random random = new Random();
  static final Queue<Long> millis = new ConcurrentLinkedQueue<>();
  static final AtomicInteger failed = new AtomicInteger();
  static int count;

  public static void main(String[] words) throws Exception {
    int shards = Integer.parseInt(words[1]);
    count = 3900 * shards;
    String[] seeds = IntStream.range(0, 6).mapToObj(it -> "127.0.0.1:740" + it).toArray(String[]::new);
    var meters = new ArrayList<SimpleMeterRegistry>();
    for (int i = 0; i < 6; i++) {
      Node node = Node.builder().name("n" + i).zone("z" + i % 3).address(seeds[i]).seeds(seeds).insecurePlaintext().founders(6)
          .dataFolder(Path.of(words[0], "n" + i)).set("shards", words[1]).set("repair-after-s", "10").messages(Post.class, Rooms.class).start();
      nodes.add(node);
      rooms.add(node.durableTopics("room", Post.class, Durability.DEFAULT));
      meters.add(new SimpleMeterRegistry());
      node.metrics().bindTo(meters.getLast());
    }
    nodes.forEach(it -> it.awaitReady(Duration.ofMinutes(1)));
    var users = nodes.stream().map(it -> it.recordStore("user", Rooms.class, new Rooms(""))).toList();
    Thread.sleep(2000);
    long began = System.nanoTime();
    var open = new Semaphore(500);
    for (int i = 0; i < 4 * count; i++) {
      open.acquire();
      users.get(i % 6).promise("u" + i).thenCompose(it -> it.commit(new Rooms(text(40)))).whenComplete((_, _) -> open.release());
    }
    System.out.printf("records %.0f s%n", (System.nanoTime() - began) / 1e9);
    for (int i = 0; i < Integer.parseInt(words[2]); i++) {
      open.acquire();
      post(i < 2 * count ? i % count : anyRoom()).whenComplete((_, _) -> open.release());
    }
    System.out.printf("posts %.0f s, %d failed%n", (System.nanoTime() - began) / 1e9, failed.get());
    Thread.ofPlatform().daemon().start(() -> {
      for (long due = System.nanoTime(); ; due += 1_000_000_000L / Integer.parseInt(words[3])) {
        LockSupport.parkNanos(due - System.nanoTime());
        post(anyRoom());
      }
    });
    Thread.sleep(3000);
    nodes.get(5).close();
    int first = -1;
    for (int second = 0, calm = 0; second < 150 && (first < 0 || calm < 5); second++) {
      Thread.sleep(1000);
      var view = nodes.getFirst().cluster().view().orElseThrow();
      long vacancies = view.groups().stream().filter(it -> it.vacancy().isPresent()).count();
      var merging = meters.subList(0, 5).stream().map(it -> (int) it.get("troupe.saved.shards.merging").gauge().value()).toList();
      first = first < 0 && vacancies > 0 ? second : first;
      calm = vacancies == 0 && merging.stream().allMatch(it -> it == 0) ? calm + 1 : 0;
      long[] times = Stream.generate(millis::poll).takeWhile(Objects::nonNull).mapToLong(it -> it).sorted().toArray();
      System.out.printf("%3d s: view %d, %d vacancies, merging %s, %d posts, p50 %d p99 %d ms, %d failed%n", first < 0 ? -1 : second - first, view.number(), vacancies,
          merging, times.length, times.length == 0 ? 0 : times[times.length / 2], times.length == 0 ? 0 : times[times.length * 99 / 100], failed.getAndSet(0));
    }
    Runtime.getRuntime().halt(0);
  }

  static int anyRoom() {
    return (int) (count * Math.pow(random.nextDouble(), 4));
  }

  static String text(int length) {
    return random.ints(length, 33, 127).collect(StringBuilder::new, StringBuilder::appendCodePoint, StringBuilder::append).toString();
  }

  static CompletableFuture<?> post(int room) {
    long began = System.nanoTime();
    return rooms.get(room % 5).get("r" + room).publish(new Post(text(160))).whenComplete((receipt, _) -> {
      if (receipt instanceof Receipt.Accepted) millis.add((System.nanoTime() - began) / 1_000_000);
      else failed.incrementAndGet();
    });
  }
}
