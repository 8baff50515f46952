package dev.troupe.names.rpc;

import dev.troupe.cluster.protocol.Host;
import dev.troupe.cluster.protocol.Lane;
import dev.troupe.names.wire.NamesAnswer;
import dev.troupe.names.wire.NamesMessage;
import dev.troupe.names.wire.NamesMessage.Answered;
import dev.troupe.names.wire.NamesMessage.Asked;
import dev.troupe.names.wire.NamesMessage.Batch;
import dev.troupe.names.wire.NamesMessage.Note;
import dev.troupe.names.wire.NamesMessage.Receipt;
import dev.troupe.names.wire.NamesQuestion;
import dev.troupe.process.NodeId;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Numbered questions and their answers on one stream, in order. Each peer has two such
 * conversations, and those of recovery's questions that need no order with any other go in the
 * second, where they hold up no live one.
 *
 * <p>They leave in batches, and only so many may be unhandled at the peer. A burst therefore waits
 * here, and not at the peer or in front of this node's live traffic.
 */
final class Conversation {
  private static final int NOTES_PER_BATCH = 256;
  private static final int BATCHES_PER_RECEIPT = 4;
  private static final int NOTES_IN_FLIGHT = 8192;

  /** So that a trickle of small batches is gathered into larger ones when the peer lags. */
  private static final int LEAST_WEIGHT = 128;

  private static final int BYTES_PER_NOTE = 32;
  private static final int MOST_BEHIND = 32_768;
  private static final long NO_ANSWER = 0;

  private final Host<NamesMessage> host;
  private final TaskQueue taskQueue;
  private final NodeId peer;
  private final boolean live;
  private final NamesRpc.Respondent respondent;
  private final ArrayDeque<Note> unsent = new ArrayDeque<>();
  private final Map<Long, Consumer<NamesAnswer>> unanswered = new HashMap<>();
  private final ArrayDeque<Batch> unread = new ArrayDeque<>();

  /** The weights of the batches that the peer has not yet handled, and their sum. */
  private final ArrayDeque<Integer> weights = new ArrayDeque<>();

  private @Nullable Finds finds;
  private int inFlight;
  private int counted;
  private long questions;
  private long batchesSent;
  private boolean flushDue;
  private boolean ended;

  Conversation(
      Host<NamesMessage> host,
      TaskQueue taskQueue,
      NodeId peer,
      boolean live,
      NamesRpc.Respondent respondent) {
    this.taskQueue = taskQueue;
    this.host = host;
    this.peer = peer;
    this.live = live;
    this.respondent = respondent;
  }

  void ask(NamesQuestion question, Consumer<NamesAnswer> then) {
    unanswered.put(++questions, then);
    add(new Asked(questions, question));
  }

  /** Asks a question that counts towards {@link #isBehind} until it is answered. */
  void askCounted(NamesQuestion question, Consumer<NamesAnswer> then) {
    counted++;
    ask(
        question,
        answer -> {
          counted--;
          then.accept(answer);
        });
  }

  /** Asks to whom a name is granted, along with the others of this moment. It is counted. */
  void find(String name, Consumer<NamesAnswer> then) {
    finds = finds != null ? finds : new Finds();
    finds.add(name, then);
    counted++;
    if (finds.size() == NamesQuestion.MOST_NAMES) {
      askFinds();
    }
    flushSoon();
  }

  /** Whether so much waits that more would only make the peer slower. */
  boolean isBehind() {
    return Math.max(unsent.size(), counted) >= MOST_BEHIND;
  }

  void tell(NamesQuestion question) {
    add(new Asked(NO_ANSWER, question));
  }

  /** Gives up the requests that another node could serve as well. They are answered UNSURE. */
  void abandonRequests() {
    for (var all = unanswered.values().iterator(); all.hasNext(); ) {
      if (all.next() instanceof RpcRequest request && request.transferable()) {
        all.remove();
        taskQueue.add(live, () -> request.accept(NamesAnswer.Plain.UNSURE));
      }
    }
  }

  void onBatch(Batch batch) {
    unread.add(batch);
    taskQueue.add(live, this::readNext);
  }

  private void readNext() {
    Batch batch = unread.poll();
    if (batch == null) {
      return;
    }
    for (Note note : batch.notes()) {
      switch (note) {
        case Asked(long number, NamesQuestion.StillWanted(long earlier)) ->
            add(
                new Answered(
                    number, isWanted(earlier) ? NamesAnswer.Plain.YES : NamesAnswer.Plain.NO));
        case Asked(long number, NamesQuestion question) ->
            respondent.onQuestion(new Inquiry(number), question);
        case Answered(long number, NamesAnswer answer) -> {
          Consumer<NamesAnswer> asker = unanswered.remove(number);
          if (asker != null) {
            asker.accept(answer);
          }
        }
      }
    }
    if (batch.number() % BATCHES_PER_RECEIPT == 0 && !ended) {
      host.send(peer, Lane.LIVE, new Receipt(live, batch.number()));
    }
  }

  void onReceipt(long number) {
    while (batchesSent - weights.size() < number && !weights.isEmpty()) {
      inFlight -= weights.remove();
    }
    if (!unsent.isEmpty()) {
      taskQueue.add(live, this::flush);
    }
  }

  /** What has arrived is still read: it may be the last words of a node that has drained. */
  void end() {
    ended = true;
    askFinds();
    unsent.clear();
    while (!unread.isEmpty()) {
      readNext();
    }
    unanswered
        .values()
        .forEach(asker -> taskQueue.add(live, () -> asker.accept(NamesAnswer.Plain.UNSURE)));
    unanswered.clear();
  }

  private boolean isWanted(long number) {
    return unanswered.get(number) instanceof RpcRequest request && request.wanted().getAsBoolean();
  }

  private void add(Note note) {
    if (ended) {
      return;
    }
    unsent.add(note);
    flushSoon();
  }

  private void askFinds() {
    if (finds instanceof Finds gathered) {
      finds = null;
      ask(
          gathered.question(),
          answer -> {
            counted -= gathered.size();
            gathered.onAnswer(answer);
          });
    }
  }

  private void flushSoon() {
    if (!flushDue) {
      flushDue = true;
      taskQueue.add(live, this::flush);
    }
  }

  private void flush() {
    askFinds();
    while (!unsent.isEmpty() && inFlight < NOTES_IN_FLIGHT) {
      List<Note> notes = new ArrayList<>();
      int weight = 0;
      while (weight < NOTES_PER_BATCH && !unsent.isEmpty()) {
        notes.add(unsent.remove());
        weight += weightOf(notes.getLast());
      }
      weights.add(Math.max(weight, LEAST_WEIGHT));
      inFlight += weights.getLast();
      host.send(peer, Lane.LIVE, new Batch(live, ++batchesSent, List.copyOf(notes)));
    }
    flushDue = !unsent.isEmpty();
  }

  private static int weightOf(Note note) {
    return note instanceof Asked asked ? 1 + packedBytes(asked.question()) / BYTES_PER_NOTE : 1;
  }

  private static int packedBytes(NamesQuestion question) {
    return switch (question) {
      case NamesQuestion.Petition petition -> petition.operations().length();
      case NamesQuestion.Find(List<String> names) -> lengthOf(names);
      case NamesQuestion.Revive(List<String> names) -> lengthOf(names);
      case NamesQuestion.Bequest bequest -> packedBytes(bequest.revive());
      default -> 0;
    };
  }

  private static int lengthOf(List<String> names) {
    int length = 0;
    for (String name : names) {
      length += name.length();
    }
    return length;
  }

  private final class Inquiry implements Asker {
    private final long number;

    Inquiry(long number) {
      this.number = number;
    }

    @Override
    public NodeId node() {
      return peer;
    }

    @Override
    public void reply(NamesAnswer answer) {
      if (number != NO_ANSWER) {
        add(new Answered(number, answer));
      }
    }

    @Override
    public void isStillWaiting(Consumer<Boolean> then) {
      if (ended) {
        taskQueue.add(live, () -> then.accept(false));
      } else {
        ask(
            new NamesQuestion.StillWanted(number),
            answer -> then.accept(answer == NamesAnswer.Plain.YES));
      }
    }
  }
}
