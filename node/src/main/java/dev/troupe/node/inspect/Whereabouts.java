package dev.troupe.node.inspect;

import dev.troupe.names.Named;
import java.time.Duration;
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
  private static final Duration PATIENCE = Duration.ofSeconds(15);

  /**
   * Starts no process. A text that begins with neither a kind nor a slash is a registered name too.
   */
  public static Whereabouts of(Subject subject, String text) {
    for (var kind : subject.names().kinds()) {
      if (text.startsWith(kind.kind() + "/")) {
        return find(text, kind.get(text.substring(kind.kind().length() + 1)));
      }
    }
    String registered = text.startsWith("/") ? text.substring(1) : text;
    return find("/" + registered, subject.names().name(registered, Object.class));
  }

  private static Whereabouts find(String name, Named<?> named) {
    var holder = Refusal.await(named.whereIs(), PATIENCE, "Nobody answered about " + name);
    return new Whereabouts(name, holder.map(Object::toString).orElse(null), named.replicaGroup());
  }
}
