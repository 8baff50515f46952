package dev.troupe.log.retention;

import dev.troupe.log.wire.Cutoff.Rule;
import dev.troupe.log.wire.KeptLimits;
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
 * say on it. It then keeps the most that any member asks for, or asked for before it went away.
 */
final class AgreedLimits {
  /** An application declares its kinds only after its node has joined. */
  private static final long TO_DECLARE = Duration.ofMinutes(1).toNanos();

  private static final class Voice {
    final long knownSince;

    /** What it has said on its present stream, if it has one. */
    @Nullable Map<Bytes, KeptLimits> present;

    long presentSince;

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
  private final LargerLimits stored;
  private Set<String> members = Set.of();

  AgreedLimits(LargerLimits stored) {
    this.stored = stored;
  }

  void onMembers(Set<String> names) {
    members = names;
    stored.forgetIf((node, _) -> !names.contains(node));
  }

  void onSaid(String node, Map<Bytes, KeptLimits> kinds, long now) {
    Voice voice = voiceOf(node, now);
    if (voice.present == null) {
      voice.presentSince = now;
    }
    voice.present = kinds;
    voice.last.putAll(kinds);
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
    voices.forEach(this::store);
    stored.save();
    stored.forEach((prefix, kept) -> most.computeIfPresent(prefix, (_, said) -> said.max(kept)));
    List<Rule> rules = new ArrayList<>();
    most.forEach((prefix, kept) -> rules.add(ruleOf(prefix, kept, now)));
    return List.copyOf(rules);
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
