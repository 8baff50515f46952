import dev.troupe.log.*;
import dev.troupe.topics.*;
import java.time.*;

public class Aged extends App {
  sealed interface Msg {}
  record Note(long n) implements Msg {}
  static Topics<Note> news;
  static void declare() { news = node.durableTopics("news", Note.class, Durability.DEFAULT.withAge(Duration.ofSeconds(Long.getLong("age")))); }
  static Object post(String[] a) { return show(news.get(a[0]).publish(new Key("t", a[1]), new Note(1)).join()); }
  static Object kept(String[] a) { return "ok " + news.get(a[0]).history(null, 100, null).join().messages().size(); }
}
