package dev.troupe.names.keeping;

import dev.troupe.names.directory.Directory;
import dev.troupe.names.directory.Resident;
import dev.troupe.names.site.Asker;
import dev.troupe.names.site.Site;
import dev.troupe.names.wire.Answer;
import dev.troupe.names.wire.Answer.Plain;
import dev.troupe.names.wire.Question;
import dev.troupe.process.NodeId;
import dev.troupe.process.time.Clock;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The names that kept processes have registered. Their senders are recalled with those of the kept
 * name, and then wait here, so that none sends behind a request to stop. They are let in whenever
 * the others are, and find no holder once the process is dead. They never start it again.
 */
public final class Aliases {
  private static final Duration BETWEEN_LOOKS = Duration.ofMillis(5);
  private static final long BETWEEN_REPRIEVES = Duration.ofSeconds(1).toNanos();

  /**
   * A handler that never returns must not keep messages waiting for ever. A stop timeout may be
   * longer, and a {@link Shutdown} may earn more.
   */
  private static final long LAST_REPRIEVE = Duration.ofSeconds(35).toNanos();

  private record Waiter(Asker asker, String name, long since) {}

  private final Site site;
  private final Directory directory;
  private final Map<Ward, Queue> queues = new HashMap<>();

  Aliases(Site site, Directory directory) {
    this.site = site;
    this.directory = directory;
  }

  /** Answers a {@link Question.Confirm}, which may have to wait if it is about such a name. */
  public void confirm(Asker asker, String name, boolean caching) {
    Answer answer = directory.confirm(asker.node(), name, caching);
    if (answer != Plain.BUSY || !caching || !(wardOf(name) instanceof Ward ward)) {
      asker.reply(answer);
    } else if (ward.phase instanceof Passivation passivation && passivation.callOff()) {
      ward.onNotPassivated(passivation, null);
      asker.reply(directory.confirm(asker.node(), name, true));
    } else {
      queues.computeIfAbsent(ward, Queue::new).waiters.add(new Waiter(asker, name, site.now()));
    }
  }

  /** Null unless a kept process of this node has registered the name. */
  @Nullable Ward wardOf(String name) {
    return directory.get(name) instanceof Resident alias
            && alias.keptName() instanceof String kept
            && directory.get(kept) instanceof Ward ward
        ? ward
        : null;
  }

  /** See {@link Directory#recall}. This covers all the names of the ward's process. */
  void recall(Ward ward, Runnable then) {
    directory.recall(ward, aliasesOf(ward), then);
  }

  /** The nodes that wait to send by a name that the ward's process has registered. */
  List<NodeId> waitingFor(Ward ward) {
    return queues.get(ward) instanceof Queue queue
        ? queue.waiters.stream().map(waiter -> waiter.asker.node()).toList()
        : List.of();
  }

  /** Offers them the process, which is leaving. A recall must follow. */
  void admit(Ward ward) {
    if (queues.get(ward) instanceof Queue queue) {
      queue.since = site.now();
      queue.answer(true);
    }
  }

  private List<Resident> aliasesOf(Ward ward) {
    List<Resident> aliases = new ArrayList<>(0);
    if (ward.worker() instanceof Worker worker) {
      for (String name : worker.registeredNames()) {
        if (wardOf(name) == ward && directory.get(name) instanceof Resident alias) {
          aliases.add(alias);
        }
      }
    }
    return aliases;
  }

  private final class Queue {
    private final Ward ward;
    private final List<Waiter> waiters = new ArrayList<>(1);
    private long since = site.now();
    private long reprievedAt = since;

    Queue(Ward ward) {
      this.ward = ward;
      site.after(BETWEEN_LOOKS, this::look);
    }

    private void look() {
      answer(false);
      if (waiters.isEmpty()) {
        queues.remove(ward);
        return;
      }
      long now = site.now();
      if (now - reprievedAt >= BETWEEN_REPRIEVES && hasTime(now - since)) {
        reprievedAt = now;
        waiters.forEach(it -> site.tell(it.asker.node(), new Question.Reprieve(it.name, false)));
      }
      if (ward.phase instanceof Departure departure && departure.shutdown().takeTurnForMail()) {
        waitingFor(ward).forEach(ward::onNeededBy); // Its receive may be for one of theirs.
      }
      site.after(BETWEEN_LOOKS, this::look);
    }

    private boolean hasTime(long waited) {
      return waited < LAST_REPRIEVE
          || waited - Shutdown.FOR_STOP_HOOK.toNanos()
              < Clock.nanos(ward.kind.options.stopTimeout())
          || (ward.phase instanceof Departure departure && departure.shutdown().hasTime());
    }

    /** One whose search has run out is answered too. Its node has asked anew if it still waits. */
    private void answer(boolean admitting) {
      List<Waiter> all = List.copyOf(waiters);
      waiters.clear();
      for (Waiter waiter : all) {
        NodeId node = waiter.asker.node();
        boolean isOurs = wardOf(waiter.name) == ward;
        Answer answer =
            admitting && isOurs
                ? directory.offerWhileLeaving(node, waiter.name)
                : directory.confirm(node, waiter.name, true);
        if (answer != Plain.BUSY) {
          waiter.asker.reply(answer);
        } else if (isOurs && site.now() - waiter.since < Directory.PATIENCE.toNanos()) {
          waiters.add(waiter);
        } else {
          waiter.asker.reply(Plain.UNSURE); // A search would take "busy" for "no process".
        }
      }
    }
  }
}
