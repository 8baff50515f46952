import dev.troupe.node.Node;
import dev.troupe.process.*;
import java.util.*;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.regex.Pattern;

/** One version. A Pattern is immutable and has no equals, and a Member's equals looks only at its id. */
public class Filters implements App.Model {
  public static final class Patterns implements MessageCodec<Pattern> {
    public Class<Pattern> type() { return Pattern.class; }
    public Bytes encode(Pattern value) { return Bytes.copyOf(value.pattern().getBytes()); }
    public Pattern decode(Bytes bytes) { return Pattern.compile(new String(bytes.toArray())); }
  }
  record Filter(String name, Pattern pattern) {}
  record Member(int id, String role) {
    [R[public boolean equals(Object other) { return other instanceof Member it && it.id == id; }
    public int hashCode() { return id; }]R]
  }
  final List<Object> heard = new CopyOnWriteArrayList<>();
  public Object initial() { return new Filter("", null); }
  public Object edit(String name, Object value) { return new Filter(name, name.equals("pattern") ? Pattern.compile("sp[a4]m") : null); }
  public Object key(String name) { return name; }
  public Object order(Node node, String[] w) {
    var member = node.state().register("member", Member.class);
    switch (w[0]) {
      case "subscribe" -> member.subscribe(heard::add).catchUp().join();
      case "role" -> member.set(new Member(1, w[1])).join();
    }
    return heard.toString();
  }
}
