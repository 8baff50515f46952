package dev.troupe.verify.faults.check;

import static java.util.stream.Collectors.groupingBy;

import dev.troupe.verify.faults.history.Entry;
import dev.troupe.verify.faults.history.Fact;
import dev.troupe.verify.faults.history.History;
import dev.troupe.verify.faults.history.Life;
import dev.troupe.verify.faults.history.RunClock;
import dev.troupe.verify.faults.history.Span;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The main job: while a room is live a client gets its every post, once and in order. */
final class ChatCheck {
  /** P2, whatever waits add up on the way from a room through a user to its client. */
  private static final long OVERDUE = 5 * RunClock.SECOND;

  private final Verdict verdict = new Verdict("Main job");
  private final History history;
  private final Map<Long, Entry<Fact.Posting>> posts = new HashMap<>();
  private final Map<Long, Entry<Fact.Answered>> answers = new HashMap<>();
  private final Map<String, List<Entry<Fact.Posting>>> byRoom;

  /** From a room's {@code live} until whatever ends that. */
  private static final class Stretch {
    final Entry<?> live;
    final Set<Long> posts = new HashSet<>();
    @Nullable Entry<Fact.Delivered> last;

    Stretch(Entry<?> live) {
      this.live = live;
    }
  }

  ChatCheck(History history) {
    this.history = history;
    history.all(Fact.Posting.class).forEach(post -> posts.put(post.fact().post(), post));
    byRoom = history.all(Fact.Posting.class).stream().collect(groupingBy(it -> it.fact().room()));
  }

  Verdict judge() {
    for (Entry<Fact.Answered> answer : history.all(Fact.Answered.class)) {
      Entry<Fact.Answered> earlier = answers.put(answer.fact().post(), answer);
      verdict.count("posts " + answer.fact().answer());
      verdict.demand(earlier == null, "a request was answered twice", answer);
      // A client posts only once its join is confirmed, and never leaves.
      verdict.demand(
          !answer.fact().answer().equals("not_in_room"), "a member was told not_in_room", answer);
    }
    history.all(Fact.Chat.class).stream()
        .collect(groupingBy(entry -> entry.fact().connection()))
        .values()
        .forEach(entries -> new Connection().check(entries));

    return verdict;
  }

  private final class Connection {
    private final Map<String, Stretch> live = new HashMap<>();
    private final Set<Long> delivered = new HashSet<>();
    private final List<Life> gateway = new ArrayList<>();

    void check(List<Entry<Fact.Chat>> entries) {
      for (Entry<Fact.Chat> entry : entries) {
        switch (entry.fact()) {
          case Fact.SignedIn signedIn -> findGateway(signedIn.node(), entry.time());
          case Fact.Live(var _, var room) -> live.putIfAbsent(room, new Stretch(entry));
          case Fact.NotLive(var _, var room, var _) -> end(room, entry.time());
          case Fact.Delivered post -> deliver(new Entry<>(entry.time(), entry.life(), post));
          case Fact.Posting _, Fact.Answered _, Fact.Recalled _ -> {}
        }
      }
      end("*", entries.getLast().life().ended());
    }

    private void findGateway(String node, long time) {
      if (gateway.isEmpty()) {
        history.nodes().stream()
            .filter(life -> life.machine().equals(node))
            .filter(life -> Circumstances.presence(life).contains(time))
            .forEach(gateway::add);
      }
    }

    private void deliver(Entry<Fact.Delivered> entry) {
      Fact.Delivered post = entry.fact();
      verdict.count("deliveries");
      verdict.demand(delivered.add(post.post()), "a post came twice", entry);
      checkIsGenuine(entry);
      Stretch stretch = live.get(post.room());
      if (stretch != null) {
        if (stretch.last != null) {
          verdict.demand(
              post.number() == stretch.last.fact().number() + 1,
              "a live room skipped a post or went back",
              stretch.live,
              stretch.last,
              entry);
        }
        stretch.last = entry;
        stretch.posts.add(post.post());
      }
    }

    private void checkIsGenuine(Entry<Fact.Delivered> entry) {
      Entry<Fact.Posting> post = posts.get(entry.fact().post());
      verdict.demand(
          post != null && post.fact().room().equals(entry.fact().room()),
          "a post came that nobody sent to that room",
          entry);
      Entry<Fact.Answered> answer = answers.get(entry.fact().post());
      if (answer != null && !answer.fact().answer().equals("unconfirmed")) {
        verdict.demand(
            answer.fact().number() == entry.fact().number(),
            "a post came that was refused, or accepted under another number",
            answer,
            entry);
      }
    }

    private void end(String which, long time) {
      for (String room : which.equals("*") ? List.copyOf(live.keySet()) : List.of(which)) {
        Stretch stretch = live.remove(room);
        if (stretch != null) {
          verdict.count("live stretches");
          for (Entry<Fact.Posting> post : byRoom.getOrDefault(room, List.of())) {
            if (post.time() > stretch.live.time() && post.time() < time) {
              checkArrived(post, stretch, time);
            }
          }
        }
      }
    }

    /** Numbers cannot show that the first or the last post of a stretch is missing. */
    private void checkArrived(Entry<Fact.Posting> post, Stretch stretch, long end) {
      Entry<Fact.Answered> answer = answers.get(post.fact().post());
      if (answer == null
          || !answer.fact().answer().equals("accepted")
          || stretch.posts.contains(post.fact().post())) {
        return;
      }
      verdict.count("losses signalled");
      for (Life node : gateway) {
        long deadline = node.after(answer.time(), OVERDUE);
        deadline += post.life().stalled(new Span(answer.time(), deadline));
        verdict.demand(
            Math.min(end, node.ended()) <= deadline,
            "a post never came, and for 5 s the client was not told",
            stretch.live,
            post,
            answer,
            "live on %s until %.3f".formatted(node, end / 1e6));
      }
    }
  }
}
