package dev.troupe.names.lock;

import dev.troupe.names.site.Site;
import dev.troupe.names.wire.Answer;
import dev.troupe.names.wire.Answer.Plain;
import dev.troupe.names.wire.Pleas;
import dev.troupe.names.wire.Pleas.Verb;
import dev.troupe.names.wire.Question;
import dev.troupe.names.wire.Spelling;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Gathers what is to be said under one lease into petitions, which keep its order. */
final class Docket {
  private static final int BYTES_PER_PETITION = 8 << 10;

  private final Site site;
  private final Lease lease;
  private Pleas pleas = new Pleas();
  private List<@Nullable Consumer<Plain>> listeners = new ArrayList<>();

  Docket(Site site, Lease lease) {
    this.site = site;
    this.lease = lease;
  }

  /** {@code then} hears the ruling, in a later step. */
  void add(Verb verb, int shard, long since, Spelling name, @Nullable Consumer<Plain> then) {
    if (listeners.isEmpty()) {
      site.soon(this::submit);
    }
    pleas.add(verb, shard, since, name);
    listeners.add(then);
    if (pleas.length() >= BYTES_PER_PETITION) {
      submit();
    }
  }

  private void submit() {
    if (listeners.isEmpty()) {
      return;
    }
    var petition = new Question.Petition(lease.number, pleas.toBytes());
    List<@Nullable Consumer<Plain>> waiting = listeners;
    pleas = new Pleas();
    listeners = new ArrayList<>();
    if (waiting.stream().allMatch(Objects::isNull)) {
      site.tell(lease.replica, petition);
    } else {
      site.ask(lease.replica, petition, answer -> announce(answer, waiting));
    }
  }

  private static void announce(Answer answer, List<@Nullable Consumer<Plain>> waiting) {
    for (int i = 0; i < waiting.size(); i++) {
      Consumer<Plain> listener = waiting.get(i);
      if (listener != null) {
        listener.accept(answer instanceof Answer.Rulings rulings ? rulings.get(i) : Plain.UNSURE);
      }
    }
  }
}
