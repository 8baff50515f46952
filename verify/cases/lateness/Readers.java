import dev.troupe.node.*;
import dev.troupe.process.*;
import dev.troupe.topics.*;
import java.time.Duration;
import java.util.*;
import java.util.concurrent.*;
import java.util.concurrent.atomic.*;

/** lapse: readers on an overloaded node. drop COUNT KEEPS: one process that makes a reader for each short look at a topic. */
public class Readers {
  static final List<String> TOPICS = List.of("a", "b", "c");
  static final Map<String, LongAdder> counts = new ConcurrentHashMap<>();
  static volatile long spin;
  static Topics<Long> kind;

  static void count(String what) { counts.computeIfAbsent(what, _ -> new LongAdder()).increment(); }

  static class One implements Behavior<Update<Long>> {
    final int mode;
    final Map<String, Boolean> live = new ConcurrentHashMap<>();
    final Map<String, Long> last = new ConcurrentHashMap<>();
    final Map<String, Feed> feeds = new HashMap<>();
    Reader<Long> reader;
    One(int mode) { this.mode = mode; }
    public void onStart(Context<Update<Long>> self) {
      reader = kind.reader(self.pid(), u -> u);
      for (String t : TOPICS) { reader.add(t, From.now()); feeds.put(t, kind.get(t).feed(self.pid(), u -> u)); }
    }
    public void onMessage(Context<Update<Long>> self, Update<Long> update) throws Exception {
      boolean[] renews = {false};
      reader.onUpdate(update, e -> {
        String t = e.topic();
        count(e.getClass().getSimpleName());
        if (e instanceof Event.Live && Boolean.TRUE.equals(live.put(t, true))) count("FLAW live twice");
        if (e instanceof Event.Suspended) {
          boolean was = Boolean.TRUE.equals(live.put(t, false));
          if (mode == 1 && was) { reader.add(t, From.after(reader.remove(t).orElseThrow())); feeds.get(t).repeatHead(); }
          renews[0] |= mode == 2 && was;
        }
        if (e instanceof Event.Gap) last.remove(t);
        if (e instanceof Event.Published<Long> it) {
          if (last.put(t, it.position().offset()) instanceof Long before && before + 1 != it.position().offset()) count("FLAW order");
          for (long end = System.nanoTime() + spin; System.nanoTime() < end; ) Thread.onSpinWait();
        }
      });
      if (renews[0]) {
        Reader<Long> old = reader;
        reader = kind.reader(self.pid(), u -> u);
        for (String t : TOPICS) { reader.add(t, From.after(old.remove(t).orElseThrow())); live.put(t, false); feeds.get(t).repeatHead(); }
      }
      for (String t : TOPICS) if (reader.isLive(t) != live.getOrDefault(t, false)) count("FLAW isLive " + mode);
    }
  }

  static long heap() { System.gc(); return (Runtime.getRuntime().totalMemory() - Runtime.getRuntime().freeMemory()) >> 20; }

  public static void main(String[] a) throws Exception {
    Node node = Node.builder().unsafeSingleCopy().start().awaitReady(Duration.ofSeconds(90));
    kind = node.topics("t", Long.class);
    if (a[0].equals("drop")) drop(node, Integer.parseInt(a[1]), Boolean.parseBoolean(a[2])); else lapse(node);
    Runtime.getRuntime().halt(0);
  }

  static void drop(Node node, int count, boolean keeps) throws Exception {
    var done = new CountDownLatch(count);
    long before = heap();
    node.spawn(new Behavior<Update<Long>>() {
      Reader<Long> reader;
      Feed feed;
      public void onStart(Context<Update<Long>> self) { feed = kind.get("a").feed(self.pid(), u -> u); next(self); }
      void next(Context<Update<Long>> self) {
        if (reader == null || !keeps) reader = kind.reader(self.pid(), u -> u);
        reader.add("a", From.now());
        feed.repeatHead();
      }
      public void onMessage(Context<Update<Long>> self, Update<Long> update) throws Exception {
        reader.onUpdate(update, _ -> {});
        if (reader.isLive("a")) { reader.remove("a"); done.countDown(); if (done.getCount() > 0) next(self); }
      }
    });
    done.await(25, TimeUnit.SECONDS);
    System.out.println("RESULT " + (count - done.getCount()) + " " + (heap() - before));
  }

  static void lapse(Node node) throws Exception {
    var all = new ArrayList<One>();
    for (int i = 0; i < 3000; i++) { all.add(new One(i % 3)); node.spawn(all.getLast()); }
    Thread.sleep(6000);
    for (int round = 0; round < 3; round++) {
      spin = 100_000;
      for (int i = 0; i < 30; i++, Thread.sleep(50)) for (String t : TOPICS) kind.get(t).publish(1L);
      Thread.sleep(8000);
      spin = 0;
      Thread.sleep(7000);
      System.out.println("SAID " + counts);
    }
    var ends = new HashMap<String, Long>();
    for (String t : TOPICS) ends.put(t, ((Receipt.Accepted) kind.get(t).publish(2L).join()).position().offset());
    Thread.sleep(10000);
    for (One one : all) for (String t : TOPICS) {
      if (!one.live.getOrDefault(t, false)) count("FLAW stays suspended " + one.mode);
      if (!ends.get(t).equals(one.last.get(t))) count("FLAW lacks the end " + one.mode);
    }
    System.out.println("RESULT " + counts);
  }
}
