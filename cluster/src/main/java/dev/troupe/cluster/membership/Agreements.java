package dev.troupe.cluster.membership;

import dev.troupe.cluster.protocol.Disk;
import dev.troupe.cluster.protocol.Host;
import dev.troupe.cluster.view.Versions;

/**
 * The two agreements that a node holds. The <i>known</i> one is the newest that it has come across,
 * and goes to disk. The <i>released</i> one is the newest that is sure to outlive a crash of all
 * nodes, and only that may be used.
 */
final class Agreements {
  private final AgreementStore agreementStore;
  private final Runnable onChange;
  private final Host<?> host;
  private final Versions versions;
  private int spoken;
  private boolean bound;
  private Agreement known = Agreement.NONE;
  private Agreement released = Agreement.NONE;

  /** Calls {@code onChange} as a later step, whenever more is known, released or saved. */
  Agreements(Host<?> host, Disk disk, Versions versions, Runnable onChange) {
    this.versions = versions;
    this.host = host;
    this.onChange = () -> host.execute(onChange);
    agreementStore = new AgreementStore(host, disk, this::changed);
  }

  void load(Runnable loaded) {
    agreementStore.load(
        found -> {
          known = found;
          bindStreams();
          loaded.run();
        });
  }

  Agreement known() {
    return known;
  }

  Agreement released() {
    return released;
  }

  /** The cluster that this node is bound to, or 0. A founding that came to nothing binds nobody. */
  long cluster() {
    return released.exists() || known.number() > 1 ? known.cluster() : 0;
  }

  boolean isForeign(long cluster) {
    return cluster() != 0 && cluster != 0 && cluster != cluster();
  }

  void learn(Agreement agreement) {
    if (agreement.number() > known.number() && !isForeign(agreement.cluster())) {
      known = agreement;
      changed();
    }
  }

  void release(Agreement agreement) {
    if (agreement.number() > released.number() && !isForeign(agreement.cluster())) {
      released = agreement;
      // A proposal that failed can have the same number as the one that then succeeded.
      if (agreement.number() >= known.number()) {
        known = agreement;
      }
      changed();
    }
  }

  /** For each tick. */
  void retrySaving() {
    agreementStore.tick();
    if (agreementStore.isFailing()) {
      agreementStore.save(known);
    }
  }

  boolean isSaved() {
    return agreementStore.holds(known);
  }

  /** Whether the next start on this disk will know that there is a cluster. */
  boolean remembers() {
    return savedNumber() > 0;
  }

  long savedNumber() {
    return agreementStore.savedNumber();
  }

  boolean isDiskFailing() {
    return agreementStore.isFailing();
  }

  private void bindStreams() {
    // After a stop of all nodes it may be one that no node speaks any more.
    if (known.exists()
        && known.view().version() != spoken
        && versions.include(known.view().version())) {
      spoken = known.view().version();
      host.speak(spoken);
    }
    if (!bound && cluster() != 0) {
      bound = true;
      host.bindTo(cluster());
    }
  }

  private void changed() {
    bindStreams();
    agreementStore.save(known);
    onChange.run();
  }
}
