import dev.troupe.log.*;
import dev.troupe.names.*;
import dev.troupe.process.*;
import dev.troupe.topics.*;
import java.util.*;

/** Durable topics that are used once or twice and then left alone, an exporter that fails, and retries up to 55 s later. */
public class Out extends Mix {
  sealed interface Msg {}
  record Say(String op, Ticket ticket) implements Msg {}
  static final Map<String, TopicKind<String>> kinds = new TreeMap<>();
  @SuppressWarnings("unchecked") static void post(String kind, String id, String op) {
    long t = now(); var key = new Key("p", op); var to = kinds.get(kind).get(id);
    Receipt r = (to instanceof Topic<String> it ? it.publish(key, op) : ((EntityTopic<Msg, String>) to).submit(key, k -> new Say(op, k))).join();
    w("POST", kind + "/" + id, op, t, r instanceof Receipt.Accepted it ? it.position() : "-");
  }
  static void begin() {
    node.cluster().register(Msg.class);
    var idle = OFTEN.withIdleTimeout(ms(200));
    kinds.put("xt", node.durableTopics("xt", String.class, Durability.DEFAULT));
    kinds.put("xe", node.<Msg, String>durableTopics("xe", String.class, p -> (_, m) -> p.publish(((Say) m).op, ((Say) m).ticket), idle, Durability.DEFAULT));
    kinds.put("xs", node.<Msg, String, Long>durableTopics("xs", String.class, Long.class, 0L, (s, p) -> (self, m) -> { p.publish(((Say) m).op, ((Say) m).ticket); s.save(s.get() + 1); if (any(4) == 0) self.stop(); }, idle, Durability.DEFAULT));
    kinds.forEach((kind, k) -> k.export(all -> {
      if (Flow.on && (any(4) == 0 || now() / 15000 % 3 == 0)) { sleep(any(400)); throw new java.io.IOException("on purpose"); }
      for (var e : all) event("W " + now() + " " + Wire.JVM + " OUT " + kind + "/" + show(e));
    }));
    loop(250, () -> {
      String kind = List.copyOf(kinds.keySet()).get(any(3)), id = any(3) == 0 ? "" + any(5) : Wire.id(), op = Wire.id(); long t = now();
      if (any(3) == 0) Thread.startVirtualThread(() -> { sleep(any(55000)); if (Flow.on && now() < t + 56000) post(kind, id, op); });
      post(kind, id, op);
      if (any(4) == 0 && kinds.get(kind).get(id) instanceof EntityTopic<?, ?> e) { if (any(2) == 0) e.entity().stop(); else e.entity().moveTo(Wire.peer()); }
    });
  }
}
