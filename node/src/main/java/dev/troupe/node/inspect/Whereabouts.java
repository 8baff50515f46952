package dev.troupe.node.inspect;

import dev.troupe.names.Named;
import dev.troupe.names.runtime.NamesService;
import dev.troupe.node.time.NodeTiming;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Who holds a cluster-wide name.
 *
 * @param name {@code kind/id}, or {@code /text} for a registered name
 * @param holder null if the name is free
 * @param replicaGroup the nodes of which a majority must grant it
 */
public record Whereabouts(String name, @Nullable String holder, List<String> replicaGroup) {
  /**
   * Starts no process. A text that begins with neither a kind nor a slash is a registered name too,
   * if somebody holds that. Otherwise it may be a singleton's, or of a kind that is unknown here.
   */
  public static Whereabouts of(InspectedNode subject, String text) {
    for (var kind : subject.names().kinds()) {
      if (text.startsWith(kind.kind() + "/")) {
        return find(text, kind.get(text.substring(kind.kind().length() + 1)));
      }
    }
    boolean isMarked = text.startsWith("/");
    String name = isMarked ? text.substring(1) : text;
    Whereabouts registered = find("/" + name, subject.names().name(name, Object.class));
    if (isMarked || registered.holder() != null) {
      return registered;
    }
    if (text.contains("/")) {
      throw Refusal.unknown(
          "Node %s has not declared the kind '%s', so ask one that has. Nobody has registered '%s'"
              .formatted(subject.name(), text.substring(0, text.indexOf('/')), text));
    }
    boolean isKind = subject.names().kinds().stream().anyMatch(kind -> kind.kind().equals(text));
    return isKind ? of(subject, text + "/" + NamesService.SINGLETON_ID) : registered;
  }

  private static Whereabouts find(String name, Named<?> named) {
    var holder =
        Refusal.await(named.whereIs(), NodeTiming.WHERE_IS, "Nobody answered about " + name);
    return new Whereabouts(name, holder.map(Object::toString).orElse(null), named.replicaGroup());
  }
}
