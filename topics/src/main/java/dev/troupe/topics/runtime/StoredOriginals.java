package dev.troupe.topics.runtime;

import dev.troupe.log.runtime.LogRecord;
import dev.troupe.log.runtime.Records;
import dev.troupe.log.runtime.Tip;
import dev.troupe.topics.Event;
import dev.troupe.topics.TopicUnavailableException;
import dev.troupe.topics.owner.Rereading;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** The originals of a {@link Reexport}, for which the disks vouch. */
final class StoredOriginals extends Rereading {
  private static final int BYTES_A_READ = 256 << 10;

  private final Reexport.Source source;

  StoredOriginals(Reexport.Source source, Map<String, Long> readAt) {
    super(source.engine(), readAt);
    this.source = source;
  }

  /** A repeated export has no gaps. */
  @Override
  public List<Event<Object>> current(List<? extends Event<Object>> events) {
    return super.current(events).stream().filter(it -> it instanceof Event.Published).toList();
  }

  @Override
  protected CompletableFuture<Map<String, Look>> lookAt(Set<String> topics) {
    return source
        .tipsOf(topics)
        .thenApply(
            tips -> {
              var looks = new HashMap<String, Look>();
              tips.forEach(
                  (id, tip) ->
                      looks.put(id, new Look(tip.amended(), tip.last(), pagesOf(id, tip))));
              return looks;
            });
  }

  private Pages pagesOf(String id, Tip tip) {
    return (after, through) ->
        source
            .disks()
            .logs()
            .read(id, tip.revealing(), after, through, BYTES_A_READ)
            .thenApply(it -> open(id, tip, it));
  }

  private Page open(String id, Tip tip, Records records) {
    var page = new ArrayList<Event.Published<Object>>();
    for (LogRecord record : records.all()) {
      if (!(source.disks().open(id, tip, record) instanceof Event.Published<Object> published)) {
        throw new TopicUnavailableException("This node cannot decode a new form in " + id);
      }
      page.add(published);
    }
    return new Page(page, records.last());
  }
}
