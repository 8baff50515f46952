import dev.troupe.process.TypeName;

/** Version 1 stores a Java record. Version 2 has it as the data class of Port.kt. */
public class Port implements App.Model {
  [1[@TypeName("app.Job") record Job(String name) {}]1]
  public Object key(String name) {
    [1[return new Job(name);]1]
    [2[try { return Class.forName("PortKt").getMethod("job", String.class).invoke(null, name); } catch (ReflectiveOperationException e) { throw new IllegalStateException(e); }]2]
  }
  public Object initial() { return key(""); }
  public Object edit(String name, Object value) { return key(name); }
}
