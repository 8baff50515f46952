import dev.troupe.node.Node;
import dev.troupe.process.Pid;
import io.micrometer.core.instrument.Meter;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.FileWriter;
import java.io.IOException;
import java.io.Writer;
import java.lang.instrument.Instrumentation;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.StringJoiner;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import java.util.regex.Pattern;

/**
 * A Java agent that changes no code. It finds a node's long-lived objects by reflection, so that a
 * new queue needs no new line here. Each second it writes the node's metrics, every number and size
 * in those objects, and how long the protocols' threads and the workers kept a task waiting.
 *
 * <pre>jcmd PID JVMTI.agent_load watch.jar PATH_STEM</pre>
 */
public final class Watch {
  private static final String OURS = "dev.troupe.";
  private static final int MOST_OBJECTS = 30_000;
  private static final int MOST_OF_A_CLASS = 130;
  private static final int LARGEST_SEARCHED = 70;
  private static final int SECONDS_BETWEEN_SEARCHES = 20;

  /** Collections that know their size without counting. */
  private static final Pattern SIZED =
      Pattern.compile("java\\.util\\.(\\w+|concurrent\\.(ConcurrentHashMap.*|\\w+BlockingQueue))");

  private static final Pattern MOMENT =
      Pattern.compile(".*(At|Began|Until|Since|origin|[dD]eadline|secret|epoch|Lead)");

  /** The flags of these classes are read often enough to give the share of the time. */
  private static final Pattern STAGE = Pattern.compile(".*(Pipeline|Journal|Stage|Syncer|Writer)");

  private final Map<Class<?>, List<Field>> fields = new ConcurrentHashMap<>();
  private final Map<String, LongSummaryStatistics> noted = new HashMap<>();
  private Map<Class<?>, List<Object>> found = Map.of();
  private List<Class<?>> stages = List.of();
  private volatile Node node;

  private Watch() {}

  public static void agentmain(String stem, Instrumentation jvm) {
    var opens = Map.of("java.lang", Set.of(Watch.class.getModule()));
    jvm.redefineModule(Thread.class.getModule(), Set.of(), Map.of(), opens, Set.of(), Map.of());
    Watch watch = new Watch();
    start("watch-queues", () -> watch.queues(new Sink(stem + ".queues")));
    start("watch-meters", () -> watch.meters(new Sink(stem + ".meters")));
  }

  private static void start(String name, Callable<Void> body) {
    Runnable task =
        () -> {
          try {
            body.call();
          } catch (Exception e) {
            throw new IllegalStateException(e);
          }
        };
    Thread.ofPlatform().daemon().name(name).start(task);
  }

  private Void meters(Sink sink) throws Exception {
    while (node == null) {
      Thread.sleep(1000);
    }
    Thread.sleep(5000);
    MeterRegistry registry = new SimpleMeterRegistry();
    node.metrics().bindTo(registry);
    while (true) {
      Thread.sleep(1000 - System.currentTimeMillis() % 1000);
      Map<String, Long> row = new HashMap<>();
      for (Meter meter : registry.getMeters()) {
        String name = meter.getId().getName().replace("troupe.", "");
        var tagged = new StringBuilder(name.replace("seconds", "ms"));
        meter.getId().getTags().forEach(tag -> tagged.append('.').append(tag.getValue()));
        double value = meter.measure().iterator().next().getValue();
        row.put(tagged.toString(), Math.round(name.contains("seconds") ? value * 1000 : value));
      }
      sink.write(row);
    }
  }

  private Void queues(Sink sink) throws Exception {
    while (node == null) {
      Thread.sleep(2000);
      search();
    }
    Thread.sleep(5000);
    Pid<Long> probe = node.spawn((_, sent) -> noteWait("worker", sent));
    long written = 0;
    long searched = 0;
    while (true) {
      long nap = ThreadLocalRandom.current().nextLong(15_000_000, 25_000_000);
      long due = System.nanoTime() + nap;
      LockSupport.parkNanos(nap);
      noteWait("wake", due);
      long second = System.currentTimeMillis() / 1000;
      if (second - searched >= SECONDS_BETWEEN_SEARCHES) {
        searched = second;
        search();
      }
      probe(probe);
      if (second != written) {
        written = second;
        sink.write(row());
      }
    }
  }

  private void probe(Pid<Long> worker) throws ReflectiveOperationException {
    long now = System.nanoTime();
    worker.send(now);
    for (Object network : all("SharedEventLoop")) {
      ((Executor) network).execute(() -> noteWait("network", now));
    }
    for (Object loop : all("ProtocolThread")) {
      Object step = ((Queue<?>) get(loop, "steps")).peek();
      long due =
          step == null ? System.nanoTime() : (long) get(loop, "origin") + (long) get(step, "due");
      noteWait(((Thread) get(loop, "thread")).getName().replaceAll("troupe-|-n\\d+", ""), due);
    }
    for (Class<?> stage : stages) {
      for (Object it : found.get(stage)) {
        for (Field field : fields(stage)) {
          if (field.getType() == boolean.class) {
            String name = "percent." + stage.getSimpleName() + "." + field.getName();
            note(name, field.getBoolean(it) ? 100 : 0);
          }
        }
      }
    }
  }

  private Map<String, Long> row() throws IllegalAccessException {
    Map<String, Long> row = new HashMap<>();
    synchronized (noted) {
      noted.forEach(
          (name, values) -> {
            row.put(name + ".mean", Math.round(values.getAverage()));
            row.put(name + ".max", values.getMax());
          });
      noted.clear();
    }
    for (var kind : found.entrySet()) {
      String prefix = kind.getKey().getName().replaceAll(".*\\.", "") + ".";
      for (Field field : fields(kind.getKey())) {
        long sum = 0;
        for (Object it : kind.getValue()) {
          sum += size(field.get(it));
        }
        if (sum != 0 && !MOMENT.matcher(field.getName()).matches()) {
          row.merge(prefix + field.getName(), sum, Long::sum);
        }
      }
    }
    return row;
  }

  private void noteWait(String what, long since) {
    note("wait_us." + what, Math.max(0, System.nanoTime() - since) / 1000);
  }

  private void note(String what, long value) {
    synchronized (noted) {
      noted.computeIfAbsent(what, _ -> new LongSummaryStatistics()).accept(value);
    }
  }

  private static long size(Object it) {
    return switch (it) {
      case null -> 0;
      case Boolean flag -> flag ? 1 : 0;
      case Number number -> number.longValue();
      case Collection<?> all when SIZED.matcher(it.getClass().getName()).matches() -> all.size();
      case Map<?, ?> all when SIZED.matcher(it.getClass().getName()).matches() -> all.size();
      default -> 0;
    };
  }

  /** Follows references from the node and from its threads' tasks, nearest first. */
  private void search() throws ReflectiveOperationException {
    Deque<Object> open = new ArrayDeque<>(node == null ? List.of() : List.of(node));
    Thread[] threads = new Thread[1000];
    for (Thread thread : Arrays.copyOf(threads, Thread.enumerate(threads))) {
      if (thread.getName().matches("troupe-.*|sampler")) {
        Field holder = Thread.class.getDeclaredField("holder");
        holder.setAccessible(true);
        if (get(holder.get(thread), "task") instanceof Object task) {
          open.add(task);
        }
      }
    }
    Set<Object> seen = Collections.newSetFromMap(new IdentityHashMap<>());
    Map<Class<?>, List<Object>> byClass = new HashMap<>();
    while (!open.isEmpty() && seen.size() < MOST_OBJECTS) {
      Object it = open.poll();
      if (!seen.add(it)) {
        continue;
      }
      if (it instanceof Node running) {
        node = running;
      }
      if (it.getClass().getName().startsWith(OURS)) {
        List<Object> alike = byClass.computeIfAbsent(it.getClass(), _ -> new ArrayList<>());
        alike.add(it);
        for (Field field :
            alike.size() > MOST_OF_A_CLASS ? List.<Field>of() : fields(it.getClass())) {
          if (!field.getType().isPrimitive() && field.get(it) instanceof Object part) {
            open.add(part);
          }
        }
      } else {
        parts(it).stream().filter(part -> part != null).forEach(open::add);
      }
    }
    byClass.values().removeIf(alike -> alike.size() > MOST_OF_A_CLASS);
    byClass.keySet().removeIf(type -> type.isHidden() || type.isEnum() || type.isRecord());
    found = byClass;
    stages = byClass.keySet().stream().filter(it -> STAGE.matcher(it.getName()).matches()).toList();
  }

  private static Collection<?> parts(Object it) {
    try {
      return switch (it) {
        case Map<?, ?> map when map.size() <= LARGEST_SEARCHED -> new ArrayList<>(map.values());
        case List<?> list when list.size() <= LARGEST_SEARCHED -> new ArrayList<>(list);
        case Object[] array when array.length <= LARGEST_SEARCHED -> Arrays.asList(array.clone());
        case AtomicReference<?> reference -> Collections.singleton(reference.get());
        case CompletableFuture<?> future when future.state() == Future.State.SUCCESS ->
            Collections.singleton(future.resultNow());
        default -> List.of();
      };
    } catch (RuntimeException _) {
      return List.of(); // Its own thread has changed it meanwhile.
    }
  }

  private List<Object> all(String simpleName) {
    return found.entrySet().stream()
        .filter(kind -> kind.getKey().getSimpleName().equals(simpleName))
        .flatMap(kind -> kind.getValue().stream())
        .toList();
  }

  private Object get(Object from, String name) throws ReflectiveOperationException {
    for (Field field : fields(from.getClass())) {
      if (field.getName().equals(name)) {
        return field.get(from);
      }
    }
    throw new NoSuchFieldException(from.getClass() + " has no " + name);
  }

  private List<Field> fields(Class<?> type) {
    return fields.computeIfAbsent(
        type,
        _ -> {
          List<Field> all = new ArrayList<>();
          Class<?> level = type;
          do {
            Arrays.stream(level.getDeclaredFields())
                .filter(it -> !Modifier.isStatic(it.getModifiers()) && it.trySetAccessible())
                .forEach(all::add);
            level = level.getSuperclass();
          } while (level != null && level.getName().startsWith(OURS));
          return all;
        });
  }

  /**
   * Writes only what has changed. A line is {@code {"t":ms,"names":[...],"v":[number,value,...]}},
   * where names are numbered as they first appear, and anew after a line with {@code "first"}.
   */
  private static final class Sink {
    private final Writer out;
    private final Map<String, Integer> numbers = new HashMap<>();
    private final Map<String, Long> last = new HashMap<>();

    Sink(String path) throws IOException {
      out = new FileWriter(path, true);
    }

    void write(Map<String, Long> row) throws IOException {
      String first = numbers.isEmpty() ? "\"first\":true," : "";
      var names = new StringJoiner(",");
      var values = new StringJoiner(",");
      Map<String, Long> whole = new TreeMap<>(row);
      last.keySet().forEach(name -> whole.putIfAbsent(name, 0L));
      whole.forEach(
          (name, value) -> {
            if (numbers.putIfAbsent(name, numbers.size()) == null) {
              names.add('"' + name + '"');
            }
            if (!value.equals(last.put(name, value))) {
              values.add(numbers.get(name) + "," + value);
            }
          });
      out.write(
          "{%s\"t\":%d,\"names\":[%s],\"v\":[%s]}\n"
              .formatted(first, System.currentTimeMillis(), names, values));
      out.flush();
    }
  }
}
