import dev.troupe.names.*;
import dev.troupe.process.*;
import dev.troupe.topics.*;

/** One durable topic with a huge message, and entities that only answer. */
public class Pages extends App {
  sealed interface Msg {}
  record Run(int number, Pid<String> reply) implements Msg {}
  static EntityTopics<Msg, String> books;
  static KeepAlive<Msg> sleepers;

  static void declare() {
    books = node.<Msg, String>durableTopics("book", String.class, topic -> (self, m) -> {
      var run = (Run) m;
      if (run.number > 0) topic.publish("x".repeat(run.number));
      self.onComplete(topic.whenDurable(), _ -> run.reply.send("ok " + name));
    }, KeepAliveOptions.DEFAULT, Durability.DEFAULT);
    sleepers = node.keepAlive("sleeper", _ -> (_, m) -> { sleep(((Run) m).number); ((Run) m).reply.send("ok " + name); });
  }
  /** BYTES, of which 0 only asks for the owner. */
  static Object publish(String[] a) { return books.get("a").entity().<String>call(r -> new Run(Integer.parseInt(a[0]), r), ms(30000)); }
  static Object page(String[] a) { return "ok " + books.get("a").history(null, 50, null).join().messages().size(); }
  /** ID MILLIS */
  static Object nap(String[] a) { return sleepers.get(a[0]).<String>call(r -> new Run(Integer.parseInt(a[1]), r), ms(30000)); }
}
