package dev.troupe.log.retention;

import dev.troupe.cluster.view.View;
import dev.troupe.log.wire.Cutoff.Rule;
import dev.troupe.log.wire.KeptLimits;
import dev.troupe.log.wire.LogMessage.Keeps;
import dev.troupe.process.Bytes;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * What each node asks to keep of each kind of log, and the rules that follow from that.
 *
 * <p><b>Invariant:</b> a kind keeps everything unless most members are in reach and have had their
 * say on it. It then keeps the most that any member asks for, or any node asked for before it went
 * away, unless an operator has drained that node or given it up.
 */
final class AgreedLimits {
  /** An application declares its kinds only after its node has joined. */
  private static final long TO_DECLARE = Duration.ofMinutes(1).toNanos();

  private static final class Voice {
    final long knownSince;

    /** What it has said on its present stream, if it has one. */
    @Nullable Map<Bytes, KeptLimits> present;

    long presentSince;

    /** What it passes on for nodes that are away, which this one may never have met. */
    Map<Bytes, KeptLimits> ofAbsent = Map.of();

    /** The same, with what it said earlier of the kinds that it may yet declare. */
    final Map<Bytes, KeptLimits> last = new HashMap<>();

    /** Whether it ever had the time to declare all its kinds. */
    boolean hasFinished;

    Voice(long now) {
      knownSince = now;
    }

    boolean isSettled(long now) {
      return present != null && now - presentSince >= TO_DECLARE;
    }
  }

  private final Map<String, Voice> voices = new HashMap<>();
  private final StoredLimits stored;
  private Set<String> members = Set.of();
  private Set<String> leaving = Set.of();

  AgreedLimits(StoredLimits stored) {
    this.stored = stored;
  }

  /** {@code names} are those of the view's members that are not declared gone. */
  void onView(View view, Set<String> names) {
    var givenUp = new HashSet<>(leaving);
    givenUp.addAll(view.declared());
    view.horizon().givenUp().forEach(node -> givenUp.add(node.name()));
    givenUp.removeAll(names);
    members = names;
    leaving = view.leaving();
    stored.forgetIf((node, _) -> givenUp.contains(node));
    stored.onMembers(names);
  }

  /** What nodes that are away have told this one, where that is more than its own limits. */
  Map<Bytes, KeptLimits> ofAbsentBeyond(Map<Bytes, KeptLimits> own) {
    Map<Bytes, KeptLimits> most =
        stored.mostOf(node -> !(voices.get(node) instanceof Voice it && it.present != null));
    most.entrySet()
        .removeIf(
            it ->
                !(own.get(it.getKey()) instanceof KeptLimits mine)
                    || mine.max(it.getValue()).equals(mine));
    return new LinkedHashMap<>(most);
  }

  void onSaid(String node, Keeps keeps, long now) {
    Voice voice = voiceOf(node, now);
    if (voice.present == null) {
      voice.presentSince = now;
    }
    voice.present = keeps.byPrefix();
    voice.ofAbsent = keeps.ofAbsent();
    voice.last.putAll(keeps.byPrefix());
  }

  void onAway(String node) {
    if (voices.get(node) instanceof Voice voice) {
      voice.present = null;
      voice.ofAbsent = Map.of();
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
    voices.forEach(this::store);
    stored.save();
    raise(most, stored.mostOf(_ -> true));
    voices.values().forEach(voice -> raise(most, voice.ofAbsent));
    List<Rule> rules = new ArrayList<>();
    most.forEach((prefix, kept) -> rules.add(ruleOf(prefix, kept, now)));
    return List.copyOf(rules);
  }

  private static void raise(Map<Bytes, KeptLimits> most, Map<Bytes, KeptLimits> by) {
    most.replaceAll((prefix, kept) -> kept.max(by.getOrDefault(prefix, kept)));
  }

  private void store(String node, Voice voice) {
    if (members.contains(node)) {
      voice.last.forEach((prefix, kept) -> stored.onSaid(node, prefix, kept));
    }
    if (voice.hasFinished) {
      stored.forgetIf((name, prefix) -> name.equals(node) && !voice.last.containsKey(prefix));
    }
  }

  private Rule ruleOf(Bytes prefix, KeptLimits most, long now) {
    int heard = 0;
    boolean isOfAll = true;
    boolean isAwaited = false;
    for (String member : members) {
      Voice voice = voiceOf(member, now);
      if (voice.isSettled(now) || (voice.present != null && voice.present.containsKey(prefix))) {
        heard++;
      } else if (!voice.hasFinished && !voice.last.containsKey(prefix)) {
        isOfAll = false;
        isAwaited |= now - voice.knownSince < TO_DECLARE;
      }
    }
    return isAwaited || heard <= members.size() / 2
        ? new Rule(prefix, KeptLimits.ALL, false)
        : new Rule(prefix, most, isOfAll);
  }

  private Voice voiceOf(String node, long now) {
    return voices.computeIfAbsent(node, _ -> new Voice(now));
  }
}
