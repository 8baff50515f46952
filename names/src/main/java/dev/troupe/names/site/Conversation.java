package dev.troupe.names.site;

import dev.troupe.cluster.protocol.Host;
import dev.troupe.cluster.protocol.Lane;
import dev.troupe.names.wire.Answer;
import dev.troupe.names.wire.NamesMessage;
import dev.troupe.names.wire.NamesMessage.Answered;
import dev.troupe.names.wire.NamesMessage.Asked;
import dev.troupe.names.wire.NamesMessage.Batch;
import dev.troupe.names.wire.NamesMessage.Note;
import dev.troupe.names.wire.NamesMessage.Receipt;
import dev.troupe.names.wire.Question;
import dev.troupe.process.NodeId;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Numbered questions and their answers on one stream, in order.
 *
 * <p>They leave in batches, of which only a few may be unhandled at the peer. A burst therefore
 * waits here, and not in front of the peer's lease renewals or this node's live traffic.
 */
final class Conversation {
  private static final int NOTES_PER_BATCH = 256;
  private static final int BATCHES_IN_FLIGHT = 8;
  private static final int BATCHES_PER_RECEIPT = BATCHES_IN_FLIGHT / 2;
  private static final long NO_ANSWER = 0;

  private final Host<NamesMessage> host;
  private final NodeId peer;
  private final Site.Respondent respondent;
  private final ArrayDeque<Note> unsent = new ArrayDeque<>();
  private final Map<Long, Consumer<Answer>> unanswered = new HashMap<>();
  private long questions;
  private long batchesSent;
  private long batchesHandled;
  private boolean flushDue;
  private boolean ended;

  Conversation(Host<NamesMessage> host, NodeId peer, Site.Respondent respondent) {
    this.host = host;
    this.peer = peer;
    this.respondent = respondent;
  }

  void ask(Question question, Consumer<Answer> then) {
    unanswered.put(++questions, then);
    add(new Asked(questions, question));
  }

  void tell(Question question) {
    add(new Asked(NO_ANSWER, question));
  }

  void onBatch(Batch batch) {
    for (Note note : batch.notes()) {
      switch (note) {
        case Asked(long number, Question.StillWanted(long earlier)) ->
            add(new Answered(number, isWanted(earlier) ? Answer.Plain.YES : Answer.Plain.NO));
        case Asked(long number, Question question) ->
            respondent.onQuestion(new Inquiry(number), question);
        case Answered(long number, Answer answer) -> {
          Consumer<Answer> asker = unanswered.remove(number);
          if (asker != null) {
            asker.accept(answer);
          }
        }
      }
    }
    if (batch.number() % BATCHES_PER_RECEIPT == 0) {
      host.send(peer, Lane.LIVE, new Receipt(batch.number()));
    }
  }

  void onReceipt(long number) {
    batchesHandled = number;
    flush();
  }

  void end() {
    ended = true;
    unsent.clear();
    unanswered.values().forEach(asker -> asker.accept(Answer.Plain.UNSURE));
    unanswered.clear();
  }

  private boolean isWanted(long number) {
    return unanswered.get(number) instanceof Request request && request.wanted().getAsBoolean();
  }

  private void add(Note note) {
    if (ended) {
      return;
    }
    unsent.add(note);
    if (!flushDue) {
      flushDue = true;
      host.execute(this::flush);
    }
  }

  private void flush() {
    while (!unsent.isEmpty() && batchesSent - batchesHandled < BATCHES_IN_FLIGHT) {
      List<Note> notes = new ArrayList<>();
      while (!unsent.isEmpty() && notes.size() < NOTES_PER_BATCH) {
        notes.add(unsent.remove());
      }
      host.send(peer, Lane.LIVE, new Batch(++batchesSent, List.copyOf(notes)));
    }
    flushDue = !unsent.isEmpty();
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
    public void reply(Answer answer) {
      if (number != NO_ANSWER) {
        add(new Answered(number, answer));
      }
    }

    @Override
    public void isStillWaiting(Consumer<Boolean> then) {
      if (ended) {
        host.execute(() -> then.accept(false));
      } else {
        ask(new Question.StillWanted(number), answer -> then.accept(answer == Answer.Plain.YES));
      }
    }
  }
}
