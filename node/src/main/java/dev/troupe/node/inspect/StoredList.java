package dev.troupe.node.inspect;

import dev.troupe.log.runtime.StoredKind;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * A page of a kind's ids.
 *
 * @param next where the list goes on, or null if this is its end
 */
public record StoredList(List<String> ids, @Nullable String next) {
  /** Their states may take a MiB each. */
  private static final int READS_AT_ONCE = 16;

  /** The kinds that a node has declared. */
  public record Kinds(List<Kind> kinds) {
    /** Of this node. */
    public static Kinds of(InspectedNode subject) {
      return new Kinds(
          subject.log().storedKinds().values().stream()
              .map(
                  it ->
                      new Kind(
                          it.kind(),
                          it.sort().name().toLowerCase(Locale.ROOT),
                          it.type().getName()))
              .toList());
    }
  }

  /** One of them, with the class of its saved state. */
  public record Kind(String kind, String holds, String type) {}

  /** It starts no process. */
  public static StoredList of(
      StoredKind kind, StoredKind.Place after, int limit, boolean onlyUnreadable) {
    StoredKind.Page page = kind.page(after, limit);
    List<String> ids = onlyUnreadable ? unreadableOf(kind, page.ids()) : page.ids();
    return new StoredList(
        ids, page.next() instanceof StoredKind.Place next ? next.toString() : null);
  }

  private static List<String> unreadableOf(StoredKind kind, List<String> ids) {
    var unreadable = new ArrayList<String>();
    for (int from = 0; from < ids.size(); from += READS_AT_ONCE) {
      List<String> some = ids.subList(from, Math.min(ids.size(), from + READS_AT_ONCE));
      var reads = some.stream().map(kind::read).toList();
      for (int index = 0; index < some.size(); index++) {
        if (kind.flawOf(reads.get(index).join().state()).isPresent()) {
          unreadable.add(some.get(index));
        }
      }
    }
    return unreadable;
  }
}
