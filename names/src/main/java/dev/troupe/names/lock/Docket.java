package dev.troupe.names.lock;

import dev.troupe.names.site.Site;
import dev.troupe.names.wire.Answer;
import dev.troupe.names.wire.Answer.Plain;
import dev.troupe.names.wire.Pleas;
import dev.troupe.names.wire.Pleas.Verb;
import dev.troupe.names.wire.Question;
import dev.troupe.names.wire.Signature;
import dev.troupe.names.wire.Spelling;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Gathers what is to be said under one lease into petitions, which keep its order. */
final class Docket {
  /** Hears a ruling, and with a grant perhaps the signature of the last holder. */
  interface Listener {
    void onRuling(Plain ruling, @Nullable Signature previous);
  }

  private static final int BYTES_PER_PETITION = 8 << 10;

  private final Site site;
  private final Lease lease;
  private final List<Signature> signatures = new ArrayList<>(0);
  private Pleas pleas = new Pleas();
  private List<@Nullable Listener> listeners = new ArrayList<>();

  Docket(Site site, Lease lease) {
    this.site = site;
    this.lease = lease;
  }

  /** {@code then} hears the ruling, in a later step. */
  void add(Verb verb, int shard, long since, Spelling name, @Nullable Listener then) {
    if (listeners.isEmpty()) {
      site.soon(this::submit);
    }
    pleas.add(verb, shard, since, name);
    listeners.add(then);
    if (pleas.length() >= BYTES_PER_PETITION) {
      submit();
    }
  }

  void sign(int shard, Spelling name, Signature signature) {
    boolean isAlike = !signatures.isEmpty() && signatures.getLast().equals(signature);
    if (!isAlike) {
      signatures.add(signature);
    }
    add(isAlike ? Verb.SIGN_ALIKE : Verb.SIGN, shard, signature.group(), name, null);
  }

  private void submit() {
    if (listeners.isEmpty()) {
      return;
    }
    var petition = new Question.Petition(lease.number, pleas.toBytes(), List.copyOf(signatures));
    signatures.clear();
    List<@Nullable Listener> waiting = listeners;
    pleas = new Pleas();
    listeners = new ArrayList<>();
    if (waiting.stream().allMatch(Objects::isNull)) {
      site.tell(lease.replica, petition);
    } else {
      site.ask(lease.replica, petition, answer -> announce(answer, waiting));
    }
  }

  private static void announce(Answer answer, List<@Nullable Listener> waiting) {
    if (!(answer instanceof Answer.Rulings rulings)) {
      waiting.stream().filter(Objects::nonNull).forEach(it -> it.onRuling(Plain.UNSURE, null));
      return;
    }
    Iterator<Signature> signatures = rulings.signatures().iterator();
    Signature last = null;
    for (int i = 0; i < waiting.size(); i++) {
      last = rulings.hasNewSignature(i) ? signatures.next() : last;
      Listener listener = waiting.get(i);
      if (listener != null) {
        listener.onRuling(rulings.get(i), rulings.isSigned(i) ? last : null);
      }
    }
  }
}
