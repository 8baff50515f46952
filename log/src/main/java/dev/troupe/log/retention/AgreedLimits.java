package dev.troupe.log.retention;

import dev.troupe.cluster.view.View;
import dev.troupe.log.wire.Cutoff.Rule;
import dev.troupe.log.wire.KeptLimits;
import dev.troupe.log.wire.LogMessage.Keeps;
import dev.troupe.process.Bytes;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * What each node asks to keep of each kind of log, and the rules that follow from that.
 *
 * <p><b>Invariant:</b> a kind keeps everything unless most members are in reach and have had their
 * say on it. It then keeps the most that any node in reach asks for, or that the view has on
 * record. A member has had its say only once this node has a view as new as the one it spoke in.
 */
final class AgreedLimits {
  /** An application declares its kinds only after its node has joined. */
  static final Duration TO_DECLARE = Duration.ofMinutes(1);

  private static final class Voice {
    final long knownSince;

    /** What it has said on its present stream, if it has one. */
    @Nullable Map<Bytes, KeptLimits> present;

    long presentSince;

    long saidInView;

    /** What it has said, with what it said earlier of the kinds that it may yet declare. */
    final Map<Bytes, KeptLimits> last = new HashMap<>();

    /** Whether it ever had the time to declare all its kinds. */
    boolean hasFinished;

    Voice(long now) {
      knownSince = now;
    }

    boolean isSettled(long now) {
      return present != null && now - presentSince >= TO_DECLARE.toNanos();
    }
  }

  private final Map<String, Voice> voices = new HashMap<>();
  private final RecordedLimits recorded = new RecordedLimits();
  private Set<String> members = Set.of();
  private long viewNumber;

  /** {@code names} are those of the view's members that are not declared gone. */
  void onView(View view, Set<String> names) {
    members = names;
    viewNumber = view.number();
    recorded.onView(view);
  }

  /** See {@link RecordedLimits#of}. */
  KeptLimits recorded(Bytes prefix) {
    return recorded.of(prefix);
  }

  void onSaid(String node, Keeps keeps, long now) {
    Voice voice = voiceOf(node, now);
    if (voice.present == null) {
      voice.presentSince = now;
    }
    voice.present = keeps.byPrefix();
    voice.saidInView = keeps.view();
    voice.last.putAll(keeps.byPrefix());
  }

  void onAway(String node) {
    if (voices.get(node) instanceof Voice voice) {
      voice.present = null;
    }
  }

  List<Rule> rulesAt(long now) {
    voices
        .entrySet()
        .removeIf(it -> it.getValue().present == null && !members.contains(it.getKey()));
    var most = new TreeMap<Bytes, KeptLimits>();
    for (Voice voice : voices.values()) {
      if (voice.present != null && voice.isSettled(now)) {
        voice.last.keySet().retainAll(voice.present.keySet());
        voice.hasFinished = true;
      }
      voice.last.forEach((prefix, kept) -> most.merge(prefix, kept, KeptLimits::max));
    }
    most.replaceAll((prefix, kept) -> kept.max(recorded.of(prefix)));
    List<Rule> rules = new ArrayList<>();
    most.forEach((prefix, kept) -> rules.add(ruleOf(prefix, kept, now)));
    return List.copyOf(rules);
  }

  private Rule ruleOf(Bytes prefix, KeptLimits most, long now) {
    int heard = 0;
    boolean isOfAll = true;
    boolean isAwaited = false;
    for (String member : members) {
      Voice voice = voiceOf(member, now);
      if (voice.isSettled(now) || (voice.present != null && voice.present.containsKey(prefix))) {
        heard += voice.saidInView <= viewNumber ? 1 : 0;
      } else if (!voice.hasFinished && !voice.last.containsKey(prefix)) {
        isOfAll = false;
        isAwaited |= now - voice.knownSince < TO_DECLARE.toNanos();
      }
    }
    // A log's own limits apply even then, so its keys and its reader must still count.
    return isAwaited || heard <= members.size() / 2
        ? new Rule(prefix, most.max(KeptLimits.ALL), false)
        : new Rule(prefix, most, isOfAll);
  }

  private Voice voiceOf(String node, long now) {
    return voices.computeIfAbsent(node, _ -> new Voice(now));
  }
}
