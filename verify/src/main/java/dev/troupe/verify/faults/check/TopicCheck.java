package dev.troupe.verify.faults.check;

import static dev.troupe.verify.faults.history.RunClock.SECOND;
import static java.util.stream.Collectors.groupingBy;

import dev.troupe.topics.Position;
import dev.troupe.verify.faults.check.Publications.Publication;
import dev.troupe.verify.faults.history.Entry;
import dev.troupe.verify.faults.history.Fact;
import dev.troupe.verify.faults.history.History;
import dev.troupe.verify.faults.history.Span;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Topics. Each request to publish gets one true receipt in time, and a key is published once while
 * it is retained. {@link SubscriberCheck} judges what each subscriber got.
 */
final class TopicCheck {
  /** The API says "about 3 s". */
  private static final long RECEIPT_WITHIN = 4 * SECOND;

  /** A want of cores moves that deadline by as long as it lasted, but no further than to this. */
  private static final long STARVED_RECEIPT_WITHIN = 5 * SECOND;

  private record KeyInEpoch(long key, long epoch) {}

  private final Verdict verdict = new Verdict("Topics");
  private final History history;
  private final Circumstances circumstances;
  private final Weather weather;
  private final Losses losses;
  private final Publications publications;

  TopicCheck(History history, Circumstances circumstances, Weather weather) {
    this.history = history;
    this.circumstances = circumstances;
    this.weather = weather;
    losses = new Losses(history);
    publications = new Publications(history, verdict);
  }

  Verdict judge() {
    var receipts =
        history.all(Fact.Receipted.class).stream()
            .collect(groupingBy(entry -> entry.fact().post()));
    for (Entry<Fact.Submitting> request : history.all(Fact.Submitting.class)) {
      checkReceipts(request, receipts.getOrDefault(request.fact().post(), List.of()));
    }
    checkKeys();
    history.all(Fact.Subscription.class).stream()
        .collect(groupingBy(entry -> entry.fact().subscriber()))
        .values()
        .forEach(
            entries ->
                new SubscriberCheck(
                        verdict, history, circumstances, weather, losses, publications, entries)
                    .check());
    return verdict;
  }

  private void checkReceipts(Entry<Fact.Submitting> request, List<Entry<Fact.Receipted>> receipts) {
    verdict.demand(receipts.size() <= 1, "a request got two receipts", request, receipts);
    long answeredAt = receipts.isEmpty() ? request.life().ended() : receipts.getFirst().time();
    long starved = request.life().starved(new Span(request.time(), answeredAt));
    long deadline =
        Math.min(
            request.life().after(request.time(), RECEIPT_WITHIN) + starved,
            request.life().after(request.time(), STARVED_RECEIPT_WITHIN));
    verdict.demand(answeredAt <= deadline, "a request got no receipt in time", request, receipts);
    receipts.forEach(receipt -> checkIsTrue(request, receipt));
  }

  private void checkIsTrue(Entry<Fact.Submitting> request, Entry<Fact.Receipted> entry) {
    String receipt = entry.fact().receipt();
    verdict.count("receipts " + receipt);
    Publication own = publications.of(request.fact().post());
    if (own != null && !receipt.equals("Accepted") && !receipt.equals("Unconfirmed")) {
      verdict.demand(false, "a post was published against its receipt", entry, own.evidence());
    }
    if (receipt.equals("Repeat")) {
      Publication first = publications.at(Position.parse(entry.fact().position()));
      verdict.demand(
          request.fact().key() != 0
              && (first == null || first.request().fact().key() == request.fact().key()),
          "a post was taken for the repeat of another key",
          request,
          entry);
    }
  }

  /** The load's retries end long before the age of retention. Only a failed copy forgets a key. */
  private void checkKeys() {
    Map<KeyInEpoch, Publication> published = new HashMap<>();
    for (Publication one : publications.all()) {
      long key = one.request().fact().key();
      Publication other =
          key == 0 ? null : published.put(new KeyInEpoch(key, one.position().epoch()), one);
      if (other != null) {
        long from = Math.min(one.request().time(), other.request().time());
        long to = Math.max(one.evidence().time(), other.evidence().time());
        verdict.demand(
            losses.mayHaveHappenedIn(new Span(from, to)),
            "a key was published twice",
            other.evidence(),
            one.evidence());
      }
    }
  }
}
