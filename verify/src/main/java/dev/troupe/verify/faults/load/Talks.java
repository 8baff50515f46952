package dev.troupe.verify.faults.load;

import static dev.troupe.verify.faults.load.Pulse.draw;

import dev.troupe.cluster.Factory;
import dev.troupe.cluster.view.Member;
import dev.troupe.node.Node;
import dev.troupe.process.NodeId;
import dev.troupe.process.Pid;
import dev.troupe.verify.faults.history.Recorder;
import dev.troupe.verify.faults.load.Talker.Message;
import dev.troupe.verify.faults.load.Talker.Part;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** The load for P1 and P2: pairs of {@link Talker}s, of which the host outlives the guest. */
final class Talks {
  private static final Factory<Part, Message> GUEST =
      new Factory<>("guest", Part.class, Message.class);

  /** Long enough for a signal to be overdue. */
  private static final int LINGERING = 8_000;

  private static final int LONG_SILENCE = 12_000;

  private final Node node;
  private final Recorder recorder;

  /** For each start of a node, its first guest. */
  private final Map<NodeId, Pid<Message>> firstGuests = new ConcurrentHashMap<>();

  Talks(Node node, Recorder recorder) {
    this.node = node;
    this.recorder = recorder;
    node.cluster().define(GUEST, part -> new Talker(recorder, part, null));
  }

  void start(Pulse pulse) {
    pulse.every(400, "talks", () -> invite(draw(6_000), 0));
    pulse.every(400, "last words", () -> invite(draw(400), LONG_SILENCE));
    pulse.every(200, "racing deaths", () -> invite(draw(3), 0));
    pulse.every(1_000, "old incarnations", this::watchOldIncarnation);
  }

  private void invite(int speaking, int silent) {
    var places = new ArrayList<Member>(node.cluster().reachable());
    places.add(node.cluster().self());
    String place = places.get(draw(places.size())).name();
    long id = recorder.newId();
    node.cluster()
        .launch(place, GUEST, new Part(-id, speaking, silent, false), Duration.ofHours(1))
        .thenAccept(
            guest -> {
              var part = new Part(id, speaking, silent + LINGERING, draw(2) == 0);
              node.spawn(new Talker(recorder, part, guest));
              firstGuests.putIfAbsent(guest.node(), guest);
            });
  }

  /** The first guest of a start has a low number, which the next start is sure to use again. */
  private void watchOldIncarnation() {
    List<Pid<Message>> old =
        firstGuests.values().stream().filter(guest -> isReplaced(guest.node())).toList();
    if (!old.isEmpty()) {
      var part = new Part(recorder.newId(), 0, LINGERING, draw(2) == 0);
      node.spawn(new Talker(recorder, part, old.get(draw(old.size()))));
    }
  }

  private boolean isReplaced(NodeId start) {
    return node.cluster().reachable().stream()
        .anyMatch(member -> member.name().equals(start.name()) && !member.id().equals(start));
  }
}
