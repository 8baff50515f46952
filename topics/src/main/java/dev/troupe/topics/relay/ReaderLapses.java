package dev.troupe.topics.relay;

import dev.troupe.process.Context;
import dev.troupe.process.Reason;
import dev.troupe.topics.Event;
import dev.troupe.topics.Update;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Suspends one reader's live topics while its node has lapsed. The cursors know nothing of it, so a
 * lapse causes no fetch. Only {@link #wake} is for other threads.
 */
final class ReaderLapses {
  private final ProcessReader reader;
  private final NodeLateness lateness;

  /** It only gives the process a turn, and is told from a real one by its identity. */
  private final Update.Delayed<Object> wakeUp;

  private final Set<String> takenBack = new HashSet<>();
  private boolean knowsOfALapse;

  ReaderLapses(ProcessReader reader, NodeLateness lateness, String anyTopic) {
    this.reader = reader;
    this.lateness = lateness;
    wakeUp = new Update.Delayed<>(anyTopic);
  }

  void wake() {
    if (!reader.isGone()) {
      reader.sendNotice(wakeUp);
    }
  }

  @SuppressWarnings("ReferenceEquality")
  boolean isWakeUp(Update<Object> update) {
    return update == wakeUp;
  }

  boolean hasTakenBack(String topic) {
    return takenBack.contains(topic);
  }

  /** Before each update, so that the news of a lapse does not wait behind the other mail. */
  void look(Context.Callback<Event<Object>> then) throws Exception {
    boolean knewOfALapse = knowsOfALapse;
    knowsOfALapse = lateness.hasLapsed();
    if (knowsOfALapse && !knewOfALapse) {
      for (String topic : reader.topics()) {
        takeBackIfLapsed(topic, then);
      }
    } else if (!knowsOfALapse && !takenBack.isEmpty()) {
      for (String topic : List.copyOf(takenBack)) {
        if (takenBack.remove(topic) && reader.isLive(topic)) {
          then.accept(new Event.Live<>(topic, reader.reached(topic).orElseThrow()));
        }
      }
    }
  }

  /** The topic is live anew, or no longer read. */
  void forget(String topic) {
    takenBack.remove(topic);
  }

  void takeBackIfLapsed(String topic, Context.Callback<Event<Object>> then) throws Exception {
    if (lateness.hasLapsed() && reader.isLive(topic)) {
      takenBack.add(topic);
      then.accept(new Event.Suspended<>(topic, Reason.TIMEOUT));
    }
  }
}
