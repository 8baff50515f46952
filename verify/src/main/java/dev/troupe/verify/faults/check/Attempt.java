package dev.troupe.verify.faults.check;

import dev.troupe.verify.faults.history.Entry;
import dev.troupe.verify.faults.history.Fact;
import dev.troupe.verify.faults.history.History;
import dev.troupe.verify.faults.history.Span;
import java.util.HashMap;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A write and its outcome, of which there is none if its node was killed first. */
record Attempt(Entry<Fact.Writing> start, @Nullable Entry<Fact.Written> end) {
  static List<Attempt> allIn(History history) {
    var ends = new HashMap<Long, Entry<Fact.Written>>();
    history.all(Fact.Written.class).forEach(end -> ends.put(end.fact().write(), end));
    return history.all(Fact.Writing.class).stream()
        .map(start -> new Attempt(start, ends.get(start.fact().write())))
        .toList();
  }

  boolean is(String action) {
    return start.fact().action().equals(action);
  }

  /** Whether it is of a register, flag or map, and not of a set or counter. */
  boolean isOfValue() {
    return is("set") || is("enable") || is("clear");
  }

  boolean isAcknowledged() {
    return end != null && end.fact().outcome().equals("Acknowledged");
  }

  boolean isRefused() {
    return end != null && end.fact().outcome().equals("Refused");
  }

  int retries() {
    return end == null ? 0 : end.fact().retries();
  }

  String machine() {
    return start.life().machine();
  }

  /** When it may have taken effect. Unless it was acknowledged, that has no end. */
  Span span() {
    return new Span(start.time(), end != null && isAcknowledged() ? end.time() : Weather.NEVER);
  }

  /** When its node stopped working on it. */
  long over() {
    return end == null ? start.life().ended() : end.time();
  }

  /** Whether no word of another write can have reached this one's node before it ended. */
  boolean wasApart(Attempt other, Circumstances circumstances) {
    var between = new Span(other.start.time(), span().to());
    return !circumstances.inEarshot(other.machine(), between).contains(machine());
  }

  @Override
  public String toString() {
    return end == null
        ? start + ", never answered"
        : "%s, %s at %.3f".formatted(start, end.fact().outcome(), end.time() / 1e6);
  }
}
