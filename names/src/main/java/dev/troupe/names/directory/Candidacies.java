package dev.troupe.names.directory;

import dev.troupe.names.site.Site;
import dev.troupe.names.wire.Keys;
import java.util.ArrayDeque;
import java.util.LinkedHashSet;
import java.util.SequencedSet;

/** Paces claims: only so many are undecided at once, and those that somebody waits for go first. */
final class Candidacies {
  private static final int UNDECIDED_AT_ONCE = 2048;
  private static final int CLAIMS_PER_STEP = 256;

  private final Site site;
  private final SequencedSet<Candidacy> byDeadline = new LinkedHashSet<>();
  private final ArrayDeque<Candidacy> urgent = new ArrayDeque<>();
  private final ArrayDeque<Candidacy> ordinary = new ArrayDeque<>();
  private int undecided;
  private boolean stepDue;

  Candidacies(Site site) {
    this.site = site;
  }

  void add(Candidacy candidacy) {
    byDeadline.add(candidacy);
    enqueue(candidacy);
  }

  void enqueue(Candidacy candidacy) {
    candidacy.queued = true;
    (candidacy.urgent ? urgent : ordinary).add(candidacy);
    stepSoon();
  }

  void hurry(Candidacy candidacy) {
    boolean overtakes = candidacy.queued && !candidacy.urgent;
    candidacy.urgent = true;
    if (overtakes) {
      enqueue(candidacy);
    }
  }

  void onClaiming(Candidacy candidacy) {
    allowFullPatience(candidacy);
    candidacy.claiming = true;
    undecided++;
  }

  void onDecided(Candidacy candidacy) {
    if (candidacy.claiming) {
      candidacy.claiming = false;
      undecided--;
      stepSoon();
    }
  }

  void remove(Candidacy candidacy) {
    byDeadline.remove(candidacy);
    onDecided(candidacy);
  }

  void tick() {
    long now = site.now();
    while (!byDeadline.isEmpty() && byDeadline.getFirst().deadline <= now) {
      byDeadline.removeFirst().resident.onNoMajority();
    }
  }

  private void stepSoon() {
    if (!stepDue && hasWork()) {
      stepDue = true;
      site.soon(this::step);
    }
  }

  private boolean hasWork() {
    return undecided < UNDECIDED_AT_ONCE && !(urgent.isEmpty() && ordinary.isEmpty());
  }

  /**
   * In a long queue each claim would go out just before its deadline, and none would ever be won. A
   * registration has to end in time all the same, but a kept process can wait.
   */
  private void allowFullPatience(Candidacy candidacy) {
    if (!candidacy.tried && Keys.isKept(candidacy.resident.name())) {
      candidacy.deadline = site.now() + Directory.PATIENCE.toNanos();
      byDeadline.addLast(candidacy);
    }
    candidacy.tried = true;
  }

  private void step() {
    for (int i = 0; i < CLAIMS_PER_STEP && hasWork(); i++) {
      Candidacy next = (urgent.isEmpty() ? ordinary : urgent).remove();
      if (next.queued && !next.isOver()) {
        next.queued = false;
        next.claim();
      }
    }
    stepDue = false;
    stepSoon();
  }
}
