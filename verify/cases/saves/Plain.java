import dev.troupe.log.*;
import dev.troupe.names.*;
import dev.troupe.process.*;
import dev.troupe.state.*;
import dev.troupe.topics.*;
import java.util.*;
import java.util.concurrent.*;

/** Small uses of the public API, one for each case. */
public class Plain extends App {
  sealed interface Msg {}
  record Do(String what, Pid<String> reply) implements Msg {}
  record Approved() implements Msg {}
  static EntityTopics<Msg, String> accounts;
  static KeepAlive<Msg> doors;

  record Account(Saved<Long> balance, Publisher<String> bookings) implements Behavior<Msg> {
    public void onMessage(Context<Msg> self, Msg m) {
      if (!(m instanceof Do d)) return;
      switch (d.what) {
        case "read" -> d.reply.send("ok " + balance.get());
        case "pay-receive", "pay-call" -> {
          var saved = balance.save(balance.get() - 30);
          Pid<Msg> bank = self.spawn((_, _) -> {}); // It never answers.
          if (d.what.equals("pay-call")) bank.<String>call(r -> new Do("approve", r), ms(200));
          else self.receive(Approved.class, ms(200)).orElseThrow();
          bookings.publish("paid-30");
          self.onComplete(saved, it -> d.reply.send("ok " + it));
        }
        case "all-of" -> { CompletableFuture.allOf(balance.save(balance.get() - 1), node.state().counter("paid").increment()).join(); d.reply.send("ok"); }
        case "in-turn" -> { balance.save(balance.get() - 1).join(); node.state().counter("paid").increment().join(); d.reply.send("ok"); }
        default -> throw new IllegalArgumentException(d.what);
      }
    }
  }

  /** A state machine: a visit waits until the door is open. */
  record Door(Saved<Long> opened, boolean isOpen) implements Behavior<Msg> {
    public void onMessage(Context<Msg> self, Msg m) {
      Do d = (Do) m;
      if (d.what.equals("open")) {
        self.onComplete(opened.save(opened.get() + 1), _ -> d.reply.send("callback"));
        self.become(new Door(opened, true));
      } else if (!isOpen) self.postpone();
      else { d.reply.send(d.what); if (d.what.equals("last")) self.stop(); }
    }
  }

  static void declare() {
    accounts = node.<Msg, String, Long>durableTopics("account", String.class, Long.class, 100L, Account::new, KeepAliveOptions.DEFAULT, Durability.DEFAULT);
    doors = node.keepSaved("door", Long.class, 0L, s -> new Door(s, false));
  }
  static Object account(String[] a) { return accounts.get(a[0]).entity().<String>call(r -> new Do(a[1], r), ms(6000)); }
  static Object bookings(String[] a) { return "ok " + accounts.get(a[0]).history(null, 100, null).join().messages().size(); }
  /** ID WHAT... */
  static Object door(String[] a) {
    var got = new ConcurrentLinkedQueue<String>(); Pid<String> me = node.spawn((_, s) -> got.add(s));
    doors.get(a[0]).reach().join();
    for (int i = 1; i < a.length; i++) doors.get(a[0]).send(new Do(a[i], me));
    sleep(2000); return "ok " + String.join(",", got);
  }

  /** PREFIX COUNT AMOUNT: lists the counters whose increment was acknowledged. */
  static Object add(String[] a) {
    var all = new ArrayList<CompletableFuture<WriteOutcome>>(); var text = new StringBuilder("ok");
    for (int i = 0; i < Integer.parseInt(a[1]); i++) all.add(node.state().counter(a[0] + i).add(Long.parseLong(a[2])).outcome());
    for (int i = 0; i < all.size(); i++) if (all.get(i).join() instanceof WriteOutcome.Acknowledged) text.append(" " + i);
    return text;
  }
  /** PREFIX COUNT: reads each counter until its answer is byAllHomes, and lists those answers. */
  static Object agreed(String[] a) throws Exception {
    var all = new ArrayList<Future<String>>(); long end = System.nanoTime() + 30_000_000_000L;
    try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
      for (int i = 0; i < Integer.parseInt(a[1]); i++) {
        var counter = node.state().counter(a[0] + i);
        all.add(threads.submit(() -> {
          while (System.nanoTime() < end) {
            try { var it = counter.readAgreed().join(); if (it.byAllHomes()) return "" + it.value(); } catch (CompletionException _) {}
            sleep(ThreadLocalRandom.current().nextInt(100, 300));
          }
          return "?";
        }));
      }
    }
    var text = new StringBuilder("ok"); for (var f : all) text.append(" " + f.get());
    return text;
  }
}
