import dev.troupe.process.*;
import java.util.*;
import java.util.regex.Pattern;

/** Each class keeps the manual's rule: a Pattern has steady bytes and no equals, a Secret varying bytes and an equals. */
public class Filters implements App.Model {
  public static final class Secret {
    final String text; Secret(String text) { this.text = text; }
    public boolean equals(Object other) { return other instanceof Secret it && it.text.equals(text); }
    public int hashCode() { return text.hashCode(); }
  }
  public static class Patterns implements MessageCodec<Pattern> {
    public Class<Pattern> type() { return Pattern.class; }
    public Bytes encode(Pattern it) { return Bytes.copyOf(it.pattern().getBytes()); }
    public Pattern decode(Bytes bytes) { return Pattern.compile(new String(bytes.toArray())); }
  }
  public static class Secrets implements MessageCodec<Secret> {
    public Class<Secret> type() { return Secret.class; }
    public Bytes encode(Secret it) { return Bytes.copyOf((UUID.randomUUID() + it.text).getBytes()); }
    public Secret decode(Bytes bytes) { return new Secret(new String(bytes.toArray()).substring(36)); }
  }
  record Hook(Pattern path, Secret key) {}
  record Hooks(List<Hook> list, Set<Hook> set, Map<Pattern, Secret> map) {}
  public Object initial() { return new Hooks(List.of(), Set.of(), Map.of()); }
  public Object edit(String name, Object value) {
    var hook = new Hook(Pattern.compile("a.*"), new Secret("key"));
    return new Hooks(name.equals("list") ? List.of(hook) : List.of(), name.equals("set") ? Set.of(hook) : Set.of(), name.equals("map") ? Map.of(hook.path, hook.key) : Map.of());
  }
  public Object key(String name) { return name; }
}
