package dev.troupe.names.lock;

import dev.troupe.names.rpc.NamesRpc;
import dev.troupe.names.wire.LockOperations;
import dev.troupe.names.wire.LockOperations.Verb;
import dev.troupe.names.wire.NamesAnswer;
import dev.troupe.names.wire.NamesAnswer.Plain;
import dev.troupe.names.wire.NamesQuestion;
import dev.troupe.names.wire.Signature;
import dev.troupe.names.wire.Utf8Name;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Gathers what is to be said under one lease into petitions, which keep its order. */
final class LockBatcher {
  /** Hears a ruling, and with a grant perhaps the signature of the last holder. */
  interface Listener {
    void onRuling(Plain ruling, @Nullable Signature previous);
  }

  private static final int BYTES_PER_PETITION = 8 << 10;

  private final NamesRpc rpc;
  private final Lease lease;
  private final List<Signature> signatures = new ArrayList<>(0);
  private LockOperations operations = new LockOperations();
  private List<@Nullable Listener> listeners = new ArrayList<>();

  LockBatcher(NamesRpc rpc, Lease lease) {
    this.rpc = rpc;
    this.lease = lease;
  }

  /** {@code then} hears the ruling, in a later step. */
  void add(Verb verb, int shard, long since, Utf8Name name, @Nullable Listener then) {
    if (listeners.isEmpty()) {
      rpc.soon(this::submit);
    }
    operations.add(verb, shard, since, name);
    listeners.add(then);
    if (operations.length() >= BYTES_PER_PETITION) {
      submit();
    }
  }

  void sign(int shard, Utf8Name name, Signature signature) {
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
    var petition =
        new NamesQuestion.Petition(lease.number, operations.toBytes(), List.copyOf(signatures));
    signatures.clear();
    List<@Nullable Listener> waiting = listeners;
    operations = new LockOperations();
    listeners = new ArrayList<>();
    if (waiting.stream().allMatch(Objects::isNull)) {
      rpc.tell(lease.replica, petition);
    } else {
      rpc.ask(lease.replica, petition, answer -> announce(answer, waiting));
    }
  }

  private static void announce(NamesAnswer answer, List<@Nullable Listener> waiting) {
    if (!(answer instanceof NamesAnswer.Rulings rulings)) {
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
