import dev.troupe.process.*;
import dev.troupe.state.*;
import java.util.*;

/** The second version. */
public class New extends App {
  sealed interface Msg {}
  @TypeName("Member") record Member(String name, Collection<String> tags) implements Msg {}
  @TypeName("Guest") record Guest(String name, List<String> tags) implements Msg {}
  @TypeName("Ids") record Ids(List<Long> ids) implements Msg {}
  static void declare() {}
  static <T> String use(String key, Class<T> type, T v) {
    var s = node.state().set(key, type); String t = "ok read " + s.readAgreed().join().value() + " contains " + s.contains(v).join();
    s.remove(v).join(); return t + " after an acknowledged remove " + s.readAgreed().join().value();
  }
  static Object members(String[] a) { return use("members", Member.class, new Member("ada", List.of())); }
  static Object guests(String[] a) { return use("guests", Guest.class, new Guest("ada", List.of())); }
  static Object ids(String[] a) { return use("ids", Ids.class, new Ids(List.of(1L))); }
}
