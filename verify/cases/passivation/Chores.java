import dev.troupe.log.*;
import dev.troupe.names.*;
import dev.troupe.process.*;
import dev.troupe.topics.*;
import java.util.*;
import java.util.concurrent.*;

/** Entities that never fail run random programs while they are moved, stopped and passivated. No message, callback or continuation may be dropped. */
public class Chores extends Mix {
  sealed interface Msg {}
  record Job(String op, Pid<String> reply) implements Msg {}
  record Next(String op) implements Msg {}
  record Wake() implements Msg {}
  @TypeName("ChoreBell") record Bell() implements Msg {}
  static final Map<String, java.util.function.Function<String, Kept<Msg>>> kinds = new TreeMap<>(); static final int IDS = Integer.getInteger("ids", 12); static Pid<Job> echo;
  static class Worker implements Behavior<Msg> {
    final String kind, me; final Saved<Long> saved; final Publisher<Long> topic; final Map<String, String> owed = new HashMap<>(); final List<String> trail = new ArrayList<>(); int saves; long durable; boolean joined, excused;
    Worker(String kind, Saved<Long> saved, Publisher<Long> topic) { this.kind = kind; this.saved = saved; this.topic = topic; me = kind + "/" + saved.id(); }
    void note(String s) { trail.add(s); if (trail.size() > 40) trail.removeFirst(); }
    String owe(String what) { String op = Wire.id(); owed.put(op, what); note(what); return op; }
    void later(Context<Msg> self, String what, CompletionStage<?> stage, int depth, boolean idle) {
      String op = owe(what); boolean save = what.equals("save"); if (save) saves++;
      Context.Callback<Object> then = _ -> { if (save) saves--; check("PRO-12 once", owed.remove(op) != null, me, trail); note("<" + what + ">"); program(self, depth + 1, idle); };
      self.onComplete(stage.thenApply(v -> (Object) v), then, then::accept);
    }
    void program(Context<Msg> self, int depth, boolean idle) {
      joined = false;
      for (int i = depth > 3 ? 0 : any(depth == 0 ? 4 : 3); i > 0; i--) switch (any(17)) {
        case 0, 1 -> later(self, "save", saved.save(saved.get() + 1), depth, idle);
        case 2 -> { var f = any(4) == 0 ? saved.clear() : saved.save(1L); later(self, "save", f, depth, idle); note("join"); f.join(); joined = true; }
        case 3 -> { if (topic != null) { topic.publish(1L); var f = topic.whenDurable(); later(self, "durable", f, depth, idle); if (any(4) == 0) { note("join"); f.join(); joined = true; } } }
        case 4 -> later(self, "delay", CompletableFuture.runAsync(() -> {}, CompletableFuture.delayedExecutor(any(10) == 0 ? any(1500) : any(80), TimeUnit.MILLISECONDS)), depth, idle);
        case 5 -> later(self, "write", node.state().register("chore/" + me, String.class).set("x").outcome(), depth, idle);
        case 6 -> { String op = owe("ask"); self.<Job, String>ask(echo, r -> new Job("", r), ms(3000), _ -> { owed.remove(op); note("<ask>"); program(self, depth + 1, idle); }); }
        case 7 -> self.continueWith(new Next(owe("continue")));
        case 8 -> { if (!joined || any(2) == 0) { note("receive"); self.receive(m -> m instanceof Job || m instanceof Next, ms(any(8))).ifPresent(m -> { if (m instanceof Next n) check("PRO-12 once", owed.remove(n.op) != null, me, trail); else done((Job) m); }); } }
        case 9 -> { note("become"); self.become(this); }
        case 10 -> later(self, "save", saved.remind(self, "r", ms(any(200)), new Bell()), depth + 2, idle);
        case 11 -> { if (any(3) == 0) { note("move"); self.onComplete(kinds.get(kind).apply(saved.id()).moveTo(Wire.peer()), _ -> {}, _ -> {}); } }
        case 12 -> { var s = node.state().counter("chore").subscribe(self.pid(), _ -> new Wake()); later(self, "catch-up", s.catchUp().whenComplete((_, _) -> s.close()), depth, idle); }
        case 13 -> { var s = node.state().counter("chore").subscribe(self.pid(), _ -> new Wake()); later(self, "ended", s.ended().thenCompose(_ -> CompletableFuture.runAsync(() -> {}, CompletableFuture.delayedExecutor(any(60), TimeUnit.MILLISECONDS))), depth, idle); s.close(); }
        case 14 -> { var s = node.state().counter("chore").subscribe(self.pid(), _ -> new Wake()); later(self, "ended2", s.ended(), depth, idle); later(self, "save", saved.save(2L).whenComplete((_, _) -> s.close()), depth, idle); }
        case 15 -> { note("signal"); self.receiveSignal(_ -> true, ms(any(3))); }
        default -> { note("sleep"); sleep(any(10)); }
      }
      if (idle && any(2) == 0) { note("stop"); self.stop(); }
      if (!kind.endsWith("i")) self.idleTimeout(ms(30 + any(150)));
    }
    void done(Job j) { owed.remove(j.op); j.reply.send(j.op); }
    public void onStart(Context<Msg> self) { note("<start>"); program(self, 2, false); }
    public void onMessage(Context<Msg> self, Msg m) {
      note("<" + m.getClass().getSimpleName() + ">"); check("SVD-3", saves == 0, me, trail);
      switch (m) {
        case Job j -> { if (any(10) == 0) { owed.put(j.op, "postponed"); note("postpone"); self.postpone(); self.sendAfter(ms(any(100)), new Wake()); return; } done(j); program(self, 0, false); }
        case Next n -> { check("PRO-12 once", owed.remove(n.op) != null, me, trail); program(self, 3, false); }
        case Wake _ -> self.become(this);
        case Bell _ -> program(self, 3, false);
      }
    }
    public void onIdle(Context<Msg> self) { note("<idle>"); program(self, 1, true); }
    public void onStop(Context<Msg> self, Reason why) { if (why == Reason.NORMAL && Boolean.getBoolean("lenient")) owed.values().removeIf("continue"::equals); check("NAM-10 " + why.toString().replace(' ', '_'), owed.isEmpty() && (why.isOrderly() || why.equals(Kept.MOVED)), me, owed.values(), trail); if (any(4) == 0) saved.save(0L); }
  }
  static Kept<Msg> some() { return List.copyOf(kinds.values()).get(any(kinds.size())).apply("" + any(IDS)); }
  static void begin() {
    node.cluster().register(Msg.class); echo = node.spawn((_, j) -> j.reply.send(""));
    for (String i : List.of("", "i")) {
      var o = i.isEmpty() ? OFTEN : OFTEN.withIdleTimeout(ms(100));
      kinds.put("cw" + i, node.<Msg, Long>keepSaved("cw" + i, Long.class, 0L, s -> new Worker("cw" + i, s, null), o)::get);
      kinds.put("cn" + i, node.<Msg, Long>keepWithNotes("cn" + i, Long.class, 0L, s -> new Worker("cn" + i, s, null), o)::get);
      var d = node.<Msg, Long, Long>durableTopics("cd" + i, Long.class, Long.class, 0L, (s, p) -> new Worker("cd" + i, s, p), o, Durability.DEFAULT); kinds.put("cd" + i, id -> d.get(id).entity());
    }
    loop(Integer.getInteger("pace", 25), () -> { var e = some(); String op = Wire.id(); for (int i = any(2); i >= 0; i--) { String id = op + "-" + i; e.<String>ask(r -> new Job(id, r), ms(20000)).whenComplete((v, t) -> check("NAM-10 answered", id.equals(v) || !node.isReady(), e, t)); } });
    loop(150, () -> some().moveTo(Wire.peer()));
  }
}
