import dev.troupe.names.*;
import dev.troupe.process.*;
import dev.troupe.process.supervision.*;
import java.util.*;

/** Declares the loads that the property "loads" names. Each checks its own answers, or records them for judge.py. */
public class Mix extends App {
  sealed interface Msg {}
  record All(Deeds.Msg a, Sums.Msg b, News.Msg c, Roll.Msg d, Probe.Msg e) implements Msg {}
  static final KeepAliveOptions OFTEN = KeepAliveOptions.DEFAULT.withRestartLimit(new RestartLimit(1000, ms(1000)));
  static final long BOOT = Long.getLong("boot");
  static int any(int n) { return Flow.any(n); }
  /** The true time of day, also on a node whose clock is wrong. */
  static long now() { return System.nanoTime() / 1000000 + BOOT; }
  static long wall() { return System.currentTimeMillis(); }
  static void w(Object... all) { var s = new StringBuilder("W " + now() + " " + Wire.JVM); for (Object o : all) s.append(' ').append(String.valueOf(o).replace(' ', '_')); event(s.toString()); }
  static void check(String rule, boolean holds, Object... what) { Flow.check(rule, holds, what); }
  static void loop(int pause, Flow.Work work) { Thread.startVirtualThread(() -> { node.awaitReady(ms(300000)); Flow.loop(pause, work); }); }
  static void declare() throws Exception { for (String load : System.getProperty("loads").split(",")) Class.forName(load).getDeclaredMethod("begin").invoke(null); }
}
