import dev.troupe.process.*;
import dev.troupe.state.*;
import java.util.*;

/** The first version of an application. */
public class Old extends App {
  sealed interface Msg {}
  @TypeName("Member") record Member(String name) implements Msg {}
  @TypeName("Guest") record Guest(String name) implements Msg {}
  @TypeName("Ids") record Ids(List<Integer> ids) implements Msg {}
  static void declare() {}
  static Object write(String[] a) {
    node.state().set("members", Member.class).add(new Member("ada")).join(); node.state().set("guests", Guest.class).add(new Guest("ada")).join();
    node.state().set("ids", Ids.class).add(new Ids(List.of(1))).join(); return "ok";
  }
}
