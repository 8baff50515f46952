package dev.troupe.node.command;

import dev.troupe.node.inspect.StoredList;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code bin/troupe list}. */
@Command(
    name = "list",
    description =
        "Lists a kind's saved entities, records or durable topics, one a line, and starts none.")
final class ListStored extends AdminCommand {
  private static final int PAGE = 1000;

  @Parameters(arity = "0..1", paramLabel = "KIND", description = "Without one, it lists the kinds.")
  private @Nullable String kind;

  @Option(names = "--limit", paramLabel = "N", description = "Stop after so many. Default: all.")
  private long limit = Long.MAX_VALUE;

  @Option(names = "--after", paramLabel = "PLACE", description = "Go on where a list has stopped.")
  private @Nullable String after;

  // This finds the states that need mending. It is off because it reads every state, which takes
  // far longer (journal/tools-for-stored-data.md). Use it after a deploy that has changed a type.
  @Option(names = "--unreadable", description = "Only those whose state this node cannot read.")
  private boolean onlyUnreadable;

  @Override
  public Integer call() {
    if (kind == null) {
      show("kinds", Map.of(), StoredList.Kinds.class, this::print);
      return 0;
    }
    if (limit < 1) {
      throw new IllegalArgumentException("The limit must be 1 or more");
    }
    var arguments = new HashMap<>(Map.of("kind", kind, "unreadable", "" + onlyUnreadable));
    try {
      do {
        arguments.compute("after", (_, _) -> after);
        arguments.put("limit", "" + Math.min(limit, PAGE));
        StoredList page =
            show("list", arguments, StoredList.class, it -> it.ids().forEach(id -> say("%s", id)));
        limit -= page.ids().size();
        after = page.next();
      } while (after != null && limit > 0);
    } finally {
      if (after != null) {
        remark("To go on, add --after %s", quoted(after));
      }
    }
    return 0;
  }

  private void print(StoredList.Kinds all) {
    var table = new TextTable("KIND", "HOLDS", "STATE");
    all.kinds().forEach(it -> table.add(it.kind(), it.holds(), it.type()));
    say(table);
  }
}
