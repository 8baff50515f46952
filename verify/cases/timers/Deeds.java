import dev.troupe.log.*;
import dev.troupe.names.*;
import dev.troupe.process.*;
import dev.troupe.topics.*;
import java.time.*;
import java.util.*;
import java.util.concurrent.*;

/** Entities whose every hook runs a random program. Each step keeps the state, the reminders and the topic in step. */
public class Deeds extends Mix {
  sealed interface Msg {}
  record Act() implements Msg {}
  record Wake() implements Msg {}
  record Owed(Pid<String> reply) implements Msg {}
  @TypeName("DeedBell") record Bell(String name, String op, long due) implements Msg {}
  @TypeName("DeedState") record S(long n, String op, long published, Map<String, String> bells, long token) {}
  static final S ZERO = new S(0, "-", 0, Map.of(), 0); static final int IDS = Integer.getInteger("ids", 10);
  static final Map<String, java.util.function.Function<String, Kept<Msg>>> kinds = new TreeMap<>();
  static class Doer implements Behavior<Msg> {
    final String kind, me; final Saved<S> saved; final Publisher<Long> topic; CompletableFuture<S> last; int open; final List<String> trail = new ArrayList<>();
    Doer(String kind, Saved<S> saved, Publisher<Long> topic) { this.kind = kind; this.saved = saved; this.topic = topic; me = kind + "/" + saved.id(); }
    void note(String s) { trail.add(s); if (trail.size() > 25) trail.removeFirst(); }
    void enter(Context<Msg> self, String hook) {
      note("<" + hook + ">"); S s = saved.get();
      check("SVD-10/11", saved.reminders().keySet().equals(s.bells.keySet()), me, s, saved.reminders(), trail);
      long t = now(); self.sendAfter(ms(99999), new Wake()).cancel(); if (node.isAlive(self.pid())) w("SEES", me, s.n, s.op, t, hook);
    }
    void save(Context<Msg> self, long published, Map<String, String> bells, long token) {
      String op = Wire.id(); last = saved.save(new S(saved.get().n + 1, op, published, Map.copyOf(bells), token)); open++;
      last.thenAccept(s -> w("ACK", me, s.n, s.op)); self.onComplete(last, _ -> open--, _ -> open--);
    }
    void step(Context<Msg> self) {
      S s = saved.get(); var bells = new HashMap<>(s.bells); long published = s.published; String b = "b" + any(3), op = Wire.id(); int k = any(9); note("s" + k);
      long delay = List.of(0, 3, 60, 700, 6000).get(any(5));
      switch (k) {
        case 0 -> { bells.put(b, op); saved.remind(self, b, ms(delay), new Bell(b, op, wall() + delay)); }
        case 1 -> { bells.put(b, op); long at = wall() + delay; saved.remindAt(self, b, Instant.ofEpochMilli(at), new Bell(b, op, at)); }
        case 2 -> { bells.put("every", op); saved.remindEvery(self, "every", ms(delay + 200), new Bell("every", op, wall() + delay + 200)); }
        case 3 -> { bells.remove(b); saved.cancelReminder(b); }
        default -> { if (topic != null) { Position p = topic.publish(++published); check("SVD-2", p.offset() == published, me, s, p, trail); } }
      }
      save(self, published, bells, s.token);
    }
    void program(Context<Msg> self, boolean mayGoOn) {
      if (!Flow.on) return;
      last = null;
      for (int i = any(4); i > 0; i--) {
        step(self); int k = any(30); note("m" + k);
        switch (k) {
          case 0, 1 -> { last.join(); last = null; }
          case 2 -> { if (topic != null) { Position p = topic.whenDurable().join(); check("DUR-6", p.offset() == saved.get().published, me, p, trail); w("ACK", me, saved.get().n, saved.get().op); last = null; } }
          case 3 -> self.receive(Act.class, ms(5));
          case 4 -> sleep(any(15));
          case 5 -> { if (topic != null) { S s = saved.get(); topic.whenDurable().thenAccept(p -> { check("DUR-6", p.offset() >= s.published, me, p, s); w("ACK", me, s.n, s.op, "durable"); }); } }
          default -> {}
        }
      }
      int k = any(mayGoOn ? 40 : 15); note("e" + k);
      if (k == 0) { if (last != null) w("THROWN", me, saved.get().op); throw new IllegalStateException("on purpose"); }
      if (mayGoOn) switch (k) {
        case 1, 2 -> self.stop();
        case 3 -> self.kill(self.pid());
        case 4 -> self.stop(new Reason.Failed("on purpose"));
        case 5, 6 -> self.become(this);
        case 7, 8 -> self.continueWith(new Act());
        case 9, 10 -> self.onComplete(CompletableFuture.supplyAsync(() -> 1, CompletableFuture.delayedExecutor(any(200), TimeUnit.MILLISECONDS)), _ -> { enter(self, "callback"); program(self, true); });
        case 11, 12 -> { if (last != null) self.onComplete(last, _ -> { enter(self, "saved"); program(self, false); }); }
        case 13 -> { Pid<Msg> p = self.spawn((c, _) -> c.stop()); self.monitor(p); p.send(new Act()); }
        case 14, 15 -> self.idleTimeout(ms(any(60)));
        case 16, 17 -> { Pid<Msg> victim = self.pid(); int nanos = any(3) * any(400000); node.<Msg>spawn((c, _) -> { java.util.concurrent.locks.LockSupport.parkNanos(nanos); c.kill(victim); c.stop(); }).send(new Act()); }
        default -> {}
      }
    }
    public void onStart(Context<Msg> self) {
      enter(self, "start");
      if (Flow.on && any(2) == 0) self.onComplete(kinds.get(kind).apply(saved.id()).fencingToken(self.pid()), t -> { S s = saved.get(); check("NAM-4", t > s.token, me, t, s); save(self, s.published, s.bells, t); }, _ -> {});
      if (any(3) == 0) program(self, false);
    }
    public void onMessage(Context<Msg> self, Msg m) {
      enter(self, m instanceof Bell b ? b.name : m.getClass().getSimpleName()); check("SVD-3", open == 0, me, open, trail); S s = saved.get();
      if (m instanceof Wake) { self.become(this); return; }
      if (m instanceof Owed o) { o.reply.send("" + s.bells); return; }
      if (Flow.on && any(15) == 0) { note("postponed"); self.postpone(); self.sendAfter(ms(any(200)), new Wake()); if (any(2) == 0) step(self); return; }
      if (m instanceof Bell b) {
        check("SVD-9 early", wall() >= b.due || Boolean.getBoolean("steps"), me, b); check("SVD-10/11 rang", b.op.equals(s.bells.get(b.name)), me, b, s, trail);
        if (!b.name.equals("every")) w("RANG", me, now() - b.due);
        if (b.op.equals(s.bells.get(b.name))) {
          var bells = new HashMap<>(s.bells);
          if (!b.name.equals("every")) bells.remove(b.name); else if (!Flow.on || any(3) == 0) { bells.remove(b.name); saved.cancelReminder(b.name); }
          save(self, s.published, bells, s.token);
        }
        if (any(2) == 0) return;
      }
      program(self, true);
    }
    public void onDown(Context<Msg> self, Down d) { enter(self, "down"); program(self, true); }
    public void onIdle(Context<Msg> self) { enter(self, "idle"); program(self, false); self.stop(); }
    public void onStop(Context<Msg> self, Reason why) { enter(self, "stop"); if (any(3) == 0) program(self, false); }
  }
  static Object owed(String[] a) {
    kinds.forEach((k, of) -> { for (int i = 0; i < IDS; i++) { String v = of.apply("" + i).<String>call(Owed::new, ms(15000)); check("SVD-9 owed", v.equals("{}"), k, i, v); } });
    return "ok";
  }
  static Kept<Msg> some() { return List.copyOf(kinds.values()).get(any(kinds.size())).apply("" + any(IDS)); }
  static void begin() {
    for (String i : List.of("", "i")) {
      var o = i.isEmpty() ? OFTEN : OFTEN.withIdleTimeout(ms(150));
      kinds.put("w" + i, node.<Msg, S>keepSaved("w" + i, S.class, ZERO, s -> new Doer("w" + i, s, null), o)::get);
      kinds.put("n" + i, node.<Msg, S>keepWithNotes("n" + i, S.class, ZERO, s -> new Doer("n" + i, s, null), o)::get);
      var d = node.<Msg, Long, S>durableTopics("d" + i, Long.class, S.class, ZERO, (s, p) -> new Doer("d" + i, s, p), o, Durability.DEFAULT);
      kinds.put("d" + i, id -> d.get(id).entity());
    }
    loop(Integer.getInteger("pace", 50), () -> { var e = some(); for (int i = any(3); i >= 0; i--) e.send(new Act()); });
    loop(300, () -> { if (any(4) == 0) some().stop(); else some().moveTo(Wire.peer()); });
  }
}
