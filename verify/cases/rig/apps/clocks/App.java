import dev.troupe.log.Saved;
import dev.troupe.names.*;
import dev.troupe.node.Node;
import dev.troupe.process.*;
import dev.troupe.topics.*;
import java.nio.file.Path;
import java.time.Duration;
import java.util.*;
import java.util.concurrent.*;
import java.util.concurrent.atomic.*;

/** A node with durable topics. It takes orders on its input, and answers each with one line. */
public class App {
  record Note(String text) {}
  record Order(String what, String text, Ticket ticket, Pid<String> reply) {}
  static EntityTopics<Order, Note> accounts, rooms;
  static Topics<Note> ones, times;
  static final Queue<String> EXPORTED = new ConcurrentLinkedQueue<>();
  static Node node;
  static String here;

  static CompletableFuture<String> call(String id, String what, String text, int seconds) {
    return (id.startsWith("r") ? rooms : accounts).get(id).entity().<String>ask(reply -> new Order(what, text, null, reply), Duration.ofSeconds(seconds));
  }

  record Room(Publisher<Note> notes) implements Behavior<Order> {
    public void onMessage(Context<Order> self, Order order) {
      if (order.ticket() == null) order.reply().send(here); else notes.publish(new Note(order.text()), order.ticket());
    }
  }

  record Account(Saved<Long> count, Publisher<Note> notes) implements Behavior<Order> {
    public void onMessage(Context<Order> self, Order order) throws Exception {
      String[] w = order.text().split(",");
      switch (order.what()) {
        case "book" -> {
          if (notes.publish(new Note(order.text()), order.ticket()) instanceof Receipt.Accepted it && !it.repeat()) count.save(count.get() + 1);
        }
        case "batch" -> { // So many KiB, then a wait or a call to another account.
          for (int i = 0; i < Integer.parseInt(w[0]); i++) notes.publish(new Note("x".repeat(1000)));
          if (w[1].startsWith("a")) call(w[1], "batch", w[0] + ",0", 15).join(); else Thread.sleep(Long.parseLong(w[1]));
          self.onComplete(count.save(count.get() + 1), _ -> order.reply().send("done"));
        }
        case "slow" -> { // It never waits for the combined future.
          self.onComplete(CompletableFuture.allOf(count.save(count.get() + 1), notes.whenDurable()), _ -> order.reply().send("saved"), why -> order.reply().send("failed " + why));
          new CompletableFuture<String>().completeOnTimeout("a slow service", Long.parseLong(w[0]), TimeUnit.SECONDS).join();
        }
        case "count" -> order.reply().send("" + count.get());
        default -> order.reply().send(here);
      }
    }
  }

  static Position at(String text) { return text.equals("-") ? null : Position.parse(text); }

  static Subscribable<Note> topic(String id) {
    return switch (id.charAt(0)) { case 'a' -> accounts.get(id); case 'r' -> rooms.get(id); case 'o' -> ones.get(id); default -> times.get(id); };
  }

  static String show(Object it) {
    return switch (it) {
      case Event.Published<?> p -> ((Note) p.message()).text().strip() + "@" + p.position();
      case Event.Gap<?> g -> "GAP@" + g.position();
      case Receipt.Accepted a -> "Accepted " + a.position() + " " + a.repeat();
      default -> it.getClass().getSimpleName();
    };
  }

  static CompletableFuture<Receipt> book(String id, String text) {
    return (id.startsWith("r") ? rooms : accounts).get(id).submit(new Key("k", text), ticket -> new Order("book", text, ticket, null));
  }

  static Object obey(String[] w) throws Exception {
    switch (w[0]) {
      case "book": return show(book(w[1], w[2]).get());
      case "books": { // id:key ...
        var all = Arrays.stream(w).skip(1).map(it -> book(it.split(":")[0], it.split(":")[1])).toList();
        return String.join(";", all.stream().map(it -> show(it.join())).toList());
      }
      case "batches": {
        var all = Arrays.stream(w).skip(2).map(it -> call(it, "batch", w[1], 5).exceptionally(_ -> "timeout")).toList();
        return all.stream().map(CompletableFuture::join).toList();
      }
      case "post": return show(((Topic<Note>) topic(w[1])).publish(new Key("k", w[2]), new Note(w[2] + " ".repeat(Integer.parseInt(w[3])))).get());
      case "flood": {
        var room = new Semaphore(1000); var ok = new AtomicInteger(); long until = System.nanoTime() + 60_000_000_000L;
        for (int i = 0; ok.get() < Integer.parseInt(w[2]) && System.nanoTime() < until; i++) {
          room.acquire();
          book(w[1], "f" + i).whenComplete((r, _) -> { if (r instanceof Receipt.Accepted) { ok.incrementAndGet(); room.release(); } else CompletableFuture.delayedExecutor(100, TimeUnit.MILLISECONDS).execute(room::release); });
        }
        room.acquire(1000);
        return ok;
      }
      case "history": {
        var all = new LinkedList<String>(); Position before = at(w[2]);
        for (boolean more = true; more; ) {
          var page = topic(w[1]).history(before, Integer.parseInt(w[3]), at(w[4])).get();
          page.messages().reversed().forEach(it -> all.addFirst(show(it)));
          if (more = page.more()) before = page.messages().getFirst().position();
        }
        return String.join(" ", all);
      }
      case "replay": {
        var events = new LinkedBlockingQueue<String>(); var all = new ArrayList<String>();
        Behavior<String> sink = (_, it) -> events.add(it);
        Pid<String> pid = node.spawn(sink);
        From from = From.after(at(w[2]));
        topic(w[1]).subscribe(pid, at(w[3]) == null ? from : from.notBefore(at(w[3])), App::show);
        for (String it; !"Live".equals(it = events.poll(15, TimeUnit.SECONDS)); all.add(it)) if (it == null || all.size() > 500) { all.add("STUCK"); break; }
        node.kill(pid);
        return String.join(" ", all);
      }
      case "head": return topic(w[1]).head().get();
      case "export": for (var kind : List.of(ones, times)) kind.export(events -> events.forEach(it -> EXPORTED.add(it.topic() + "=" + show(it)))); return "ok";
      case "exported": return String.join(" ", EXPORTED);
      default: return call(w[1], w[0], w.length > 2 ? w[2] : "", 25).get();
    }
  }

  public static void main(String[] args) throws Exception {
    here = args[1];
    node = Node.fromFile(Path.of(args[0])).messages(Order.class).start().awaitReady(Duration.ofSeconds(90));
    var kept = Durability.DEFAULT;
    if (Long.getLong("age") instanceof Long millis) kept = kept.withAge(Duration.ofMillis(millis));
    if (Long.getLong("bytes") instanceof Long bytes) kept = kept.withBytes(bytes);
    accounts = node.durableTopics("account", Note.class, Long.class, 0L, Account::new, KeepAliveOptions.DEFAULT, kept);
    rooms = node.durableTopics("room", Note.class, Room::new, KeepAliveOptions.DEFAULT, kept);
    ones = node.durableTopics("one", Note.class, kept);
    times = node.durableTopics("time", Note.class, kept.withNumbering(Numbering.FROM_TIME_OF_DAY));
    IO.println("=ready");
    for (var lines = new Scanner(System.in); lines.hasNextLine(); ) {
      try {
        IO.println("=" + obey(lines.nextLine().split(" ")));
      } catch (Exception failure) {
        IO.println("=threw " + failure.toString().replace('\n', ' '));
      }
    }
    Runtime.getRuntime().halt(0);
  }
}
