import dev.troupe.log.*;
import dev.troupe.names.*;
import dev.troupe.process.*;
import dev.troupe.state.*;
import dev.troupe.topics.*;
import java.time.*;
import java.util.*;
import java.util.concurrent.*;

/** Single requests, for the cases that follow a plan. */
public class Probe extends Mix {
  sealed interface Msg {}
  record Do(String what, long arg, Pid<String> reply) implements Msg {}
  @TypeName("ProbeBell") record Bell(long due) implements Msg {}
  record Quit() implements Msg {}
  @TypeName("ProbeDoc") record Doc(long n, Bytes body) {}
  static final Map<String, java.util.function.Function<String, Kept<Msg>>> kinds = new HashMap<>(); static Topics<String> news;
  record Entity(String me, Saved<Doc> saved) implements Behavior<Msg> {
    public void onStart(Context<Msg> self) { w("START", me); }
    public void onStop(Context<Msg> self, Reason why) { w("STOP", me, why); }
    public void onMessage(Context<Msg> self, Msg m) {
      switch (m) {
        case Quit _ -> { node.whenDown(self.pid()).thenAccept(why -> w("ENDED", me, why, name)); self.stop(); }
        case Bell b -> self.onComplete(saved.save(new Doc(saved.get().n + 1, Bytes.EMPTY)), d -> w("RANG", me, d.n, wall() - b.due));
        case Do d -> self.onComplete((CompletableFuture<?>) switch (d.what) {
          case "at" -> saved.remindAt(self, "r", Instant.ofEpochMilli(d.arg), new Bell(d.arg));
          case "every" -> saved.remindEvery(self, "r", ms(d.arg), new Bell(0));
          case "save" -> saved.save(new Doc(saved.get().n + 1, Flood.random((int) d.arg)));
          case "token" -> kinds.get(me.split("/")[0]).apply(me.split("/")[1]).fencingToken(self.pid());
          case "quit" -> { self.sendAfter(ms(Math.max(0, d.arg + any(Integer.getInteger("spread", 1)) - now())), new Quit()); yield CompletableFuture.completedFuture(0); }
          default -> CompletableFuture.completedFuture(saved.get());
        }, v -> d.reply.send("" + (v instanceof Doc it ? it.n : v)), _ -> d.reply.send("failed"));
      }
    }
  }
  /** KIND COUNT WHAT ARG AT-ONCE: each entity's answer. */
  static Object each(String[] a) throws Exception {
    var all = new ArrayList<CompletableFuture<String>>(); var room = new Semaphore(Integer.parseInt(a[4]));
    for (int i = 0; i < Integer.parseInt(a[1]); i++) {
      room.acquire(); var e = kinds.get(a[0]).apply("" + i);
      CompletableFuture<?> f = switch (a[2]) { case "start" -> e.start().thenApply(_ -> 0); case "stop" -> e.stop(); case "move" -> e.moveTo(a[3]); case "group" -> CompletableFuture.completedFuture(String.join(",", e.replicaGroup()));
        default -> e.<String>ask(r -> new Do(a[2], Long.parseLong(a[3]), r), ms(20000)); };
      all.add(f.handle((v, t) -> { room.release(); return t == null ? "" + v : t instanceof CallFailedException c ? ("" + c.reason()).replace(' ', '_') : "failed"; }));
    }
    return "ok " + String.join(" ", all.stream().map(CompletableFuture::join).toList());
  }
  /** WHAT COUNT: one write to each of so many keys. */
  static Object write(String[] a) {
    var s = node.state(); var all = new ArrayList<Write>();
    for (int i = 0; i < Integer.parseInt(a[1]); i++) {
      var set = s.map("set" + i, String.class, Kind.set(String.class)); var sum = s.counter("sum" + i); var flag = s.flag("flag" + i);
      all.add(switch (a[0]) { case "add" -> set.at("k").add("x"); case "remove" -> i % 2 == 0 ? set.remove("k") : set.at("k").remove("x"); case "count" -> sum.add(Long.parseLong(a[2])); case "reset" -> sum.reset();
        case "enable" -> flag.enable(); case "disable" -> flag.disable(); case "track" -> s.presence("here" + i, String.class).track(node.spawn((_, _) -> {}), name); default -> s.register("reg" + i, String.class).set(a[2]); });
    }
    return "ok " + String.join(" ", all.stream().map(x -> Wire.outcome(x).substring(0, 1)).toList());
  }
  static Object watch(String[] a) {
    var s = node.state();
    for (int i = 0; i < Integer.parseInt(a[0]); i++) {
      int k = i; var here = new HashMap<Pid<?>, String>();
      s.map("set" + i, String.class, Kind.set(String.class)).subscribe(c -> w("IS", name, "set" + k, !c.updated().isEmpty())); s.counter("sum" + i).subscribe(v -> w("IS", name, "sum" + k, v));
      s.flag("flag" + i).subscribe(v -> w("IS", name, "flag" + k, v)); s.register("reg" + i, String.class).subscribe(v -> w("IS", name, "reg" + k, "=" + String.join("", new TreeSet<>(v))));
      s.presence("here" + i, String.class).subscribe(c -> { here.keySet().removeAll(c.left().keySet()); here.putAll(c.joined()); w("IS", name, "here" + k, "=" + String.join("", new TreeSet<>(here.values()))); });
      news.get("" + i).subscribe(node.<Event<String>>spawn((_, e) -> w("IS", name, "topic" + k, e.getClass().getSimpleName())), From.now(), e -> e);
    }
    return "ok";
  }
  /** Its first request is answered once it is saved. It then opens, and a request that it had postponed ends it. */
  record Gate(Saved<Doc> saved, boolean isOpen) implements Behavior<Msg> {
    public void onMessage(Context<Msg> self, Msg m) {
      if (!(m instanceof Do d)) { if (isOpen) self.stop(); else self.postpone(); return; }
      var done = saved.save(new Doc(saved.get().n + 1, Bytes.EMPTY));
      self.onComplete(done, _ -> d.reply.send("answered"));
      if (d.arg == 0) self.become(new Gate(saved, true)); else self.onComplete(done, _ -> self.become(new Gate(saved, true)));
    }
  }
  static Object gate(String[] a) { var e = kinds.get("gate").apply(a[0]); e.send(new Quit()); return e.<String>call(r -> new Do("", Long.parseLong(a[1]), r), ms(9000)); }
  /** SECONDS PAUSE-MS CALL-FIRST: moves an entity, reaches it, and asks where it is. The pid that was reached must then still answer. */
  static Object where(String[] a) {
    var seen = new TreeMap<String, Integer>(); var e = kinds.get("bare").apply(Wire.id()); e.start().join();
    for (long end = now() + 1000 * Long.parseLong(a[0]); now() < end; ) {
      seen.merge(fate(() -> { e.moveTo(Wire.peer()).join(); if (any(2) == 0 && e.whereIs().join().isEmpty()) seen.merge("on its way", 1, Integer::sum);
        var pid = e.reach().join(); if (a[2].equals("True")) pid.<String>call(r -> new Do("token", 0, r), ms(3000)); sleep(any(Integer.parseInt(a[1]))); var found = e.whereIs().join(); pid.<String>call(r -> new Do("token", 0, r), ms(3000));
        return found.filter(pid::equals).orElseThrow(); }), 1, Integer::sum);
    }
    return seen;
  }
  /** SECONDS: starts an entity, moves it, perhaps sends to it, and stops it. */
  static Object moveAndStop(String[] a) {
    var seen = new TreeMap<String, Integer>();
    for (long end = now() + 1000 * Long.parseLong(a[0]); now() < end; ) {
      var e = kinds.get("bare").apply(Wire.id()); e.start().join(); var move = e.moveTo(Wire.peer()); if (any(2) == 0) move.join(); else sleep(any(30));
      var sent = any(2) == 0 ? e.<String>ask(r -> new Do("token", 0, r), ms(9000)).handle((_, t) -> t == null ? "handled" : "LOST " + t) : CompletableFuture.completedFuture("none");
      String stop = e.stop().handle((v, t) -> "" + v).join(); if (!stop.equals("null")) w("STOPPED", "bare/" + e.id());
      seen.merge("stop:" + stop + " message:" + sent.join(), 1, Integer::sum);
    }
    return seen;
  }
  static String fate(Callable<?> c) { try { return c.call() instanceof Write w ? Wire.outcome(w) : "done"; } catch (Exception e) { return (e instanceof CompletionException ? e.getCause() : e).getClass().getSimpleName(); } }
  static Object limits(String[] a) {
    var s = node.state(); var set = s.set("limits", String.class); var c = s.counter("large");
    return List.of(fate(() -> s.flag("k".repeat(1024)).enable()), fate(() -> s.flag("k".repeat(1025)).enable()), fate(() -> s.flag("troupe/x").enable()), fate(() -> set.add("x".repeat(16300))), fate(() -> set.add("x".repeat(16400))),
        fate(() -> set.addAll(java.util.stream.IntStream.range(0, 100).mapToObj(i -> i + "x".repeat(10000)).toList())), fate(() -> set.addAll(java.util.stream.IntStream.range(0, 110).mapToObj(i -> i + "y".repeat(10000)).toList())),
        fate(() -> c.add(Long.MAX_VALUE)), fate(() -> c.add(2)), fate(() -> c.readAgreed().join()), fate(() -> c.add(-5)), c.readAgreed().join().value() == Long.MAX_VALUE - 3, set.readAgreed().join().value().size());
  }
  static void begin() {
    var idle = OFTEN.withIdleTimeout(ms(300)); var zero = new Doc(0, Bytes.EMPTY); news = node.topics("probe", String.class);
    kinds.put("bare", node.<Msg>keepAlive("bare", id -> new Entity("bare/" + id, null))::get);
    kinds.put("gate", node.<Msg, Doc>keepSaved("gate", Doc.class, zero, s -> new Gate(s, false))::get);
    kinds.put("doc", node.<Msg, Doc>keepSaved("doc", Doc.class, zero, s -> new Entity("doc/" + s.id(), s))::get);
    kinds.put("idle", node.<Msg, Doc>keepSaved("idle", Doc.class, zero, s -> new Entity("idle/" + s.id(), s), idle)::get);
    kinds.put("notes", node.<Msg, Doc>keepWithNotes("notes", Doc.class, zero, s -> new Entity("notes/" + s.id(), s), idle)::get);
    var d = node.<Msg, Long, Doc>durableTopics("both", Long.class, Doc.class, zero, (s, _) -> new Entity("both/" + s.id(), s), idle, Durability.DEFAULT); kinds.put("both", id -> d.get(id).entity());
  }
}
