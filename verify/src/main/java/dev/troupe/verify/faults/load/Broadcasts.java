package dev.troupe.verify.faults.load;

import dev.troupe.cluster.view.Member;
import dev.troupe.names.KeepAliveOptions;
import dev.troupe.node.Node;
import dev.troupe.process.Behavior;
import dev.troupe.process.Context;
import dev.troupe.process.Pid;
import dev.troupe.process.Reason;
import dev.troupe.process.supervision.RestartLimit;
import dev.troupe.topics.EntityTopics;
import dev.troupe.topics.Key;
import dev.troupe.topics.Position;
import dev.troupe.topics.Publisher;
import dev.troupe.topics.Receipt;
import dev.troupe.topics.Ticket;
import dev.troupe.topics.Topics;
import dev.troupe.verify.faults.history.Fact;
import dev.troupe.verify.faults.history.Recorder;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Publishes to three entities' topics and a plain one, and moves and crashes the entities. One
 * topic is nearly silent, since a later post would hide that a subscriber has missed the last one.
 */
final class Broadcasts {
  /** What is published. */
  record Post(long id) {}

  /** What a topic's entity is sent. */
  sealed interface Request {}

  record Say(Post post, Ticket ticket) implements Request {}

  record Crash() implements Request {}

  /** What the process that publishes for a node is sent. */
  private sealed interface Step {}

  private record Submit(String topic, long key, int triesLeft) implements Step {}

  private record Answered(long post, Submit request, Receipt receipt) implements Step {}

  static final String PLAIN = "plain";
  static final String QUIET = "quiet";
  static final List<String> TOPICS = List.of("steady", "moving", QUIET, PLAIN);

  private static final int MOST_TRIES = 4;
  private static final int BURST = 200;

  private final Node node;
  private final Recorder recorder;
  private final EntityTopics<Request, Post> channels;
  private final Topics<Post> bulletins;

  Broadcasts(Node node, Recorder recorder) {
    this.node = node;
    this.recorder = recorder;
    node.cluster().register(Request.class);
    var options =
        KeepAliveOptions.DEFAULT.withRestartLimit(new RestartLimit(1000, Duration.ofSeconds(1)));
    channels = node.entityTopics("channel", Post.class, Channel::new, options);
    bulletins = node.topics("bulletin", Post.class);
  }

  void start(Pulse pulse) {
    Pid<Step> author = node.spawn(new Author());
    pulse.every(
        150,
        "broadcasts",
        () -> {
          for (String topic : TOPICS) {
            if (!topic.equals(QUIET) || Pulse.draw(200) == 0) {
              author.send(new Submit(topic, Pulse.draw(3) == 0 ? recorder.newId() : 0, MOST_TRIES));
            }
          }
          for (int left = Pulse.draw(300) == 0 ? BURST : 0; left > 0; left--) {
            author.send(new Submit("moving", 0, 1));
          }
        });
    pulse.every(4_000, "moves of topics", this::moveOrCrash);
    new Listeners(node, recorder, topic -> topic.equals(PLAIN) ? bulletins : channels).start(pulse);
  }

  private void moveOrCrash() {
    var entity = channels.get(Pulse.draw(2) == 0 ? "moving" : QUIET).entity();
    List<Member> others = node.cluster().reachable();
    if (Pulse.draw(5) == 0) {
      entity.offer(new Crash());
    } else if (!others.isEmpty()) {
      var _ = entity.moveTo(others.get(Pulse.draw(others.size())).name());
    }
  }

  private final class Channel implements Behavior<Request> {
    private final Publisher<Post> publisher;

    Channel(Publisher<Post> publisher) {
      this.publisher = publisher;
    }

    @Override
    public void onMessage(Context<Request> self, Request request) {
      switch (request) {
        case Say(Post post, Ticket ticket) -> {
          if (publisher.publish(post, ticket)
                  instanceof Receipt.Accepted(Position position, boolean repeat)
              && !repeat) {
            recorder.record(new Fact.Publishing(post.id, position.toString()));
          }
        }
        case Crash _ -> self.stop(new Reason.Failed("a crash that the load has asked for"));
      }
    }

    @Override
    public void onStop(Context<Request> self, Reason reason) {
      recorder.record(new Fact.StoppedPublishing(publisher.id()));
    }
  }

  /** It also repeats some keys that were accepted, as a client does whose answer was lost. */
  private final class Author implements Behavior<Step> {
    @Override
    public void onMessage(Context<Step> self, Step step) {
      switch (step) {
        case Submit request -> submit(self, request);
        case Answered answered -> onReceipt(self, answered);
      }
    }

    private void submit(Context<Step> self, Submit request) {
      var post = new Post(recorder.newId());
      Key key = request.key == 0 ? null : new Key("load", Long.toString(request.key));
      recorder.record(new Fact.Submitting(post.id, request.topic, request.key));
      if (request.topic.equals(PLAIN)) {
        var topic = bulletins.get(PLAIN);
        CompletableFuture<Receipt> receipt =
            key == null ? topic.publish(post) : topic.publish(key, post);
        self.onComplete(receipt, answer -> onReceipt(self, new Answered(post.id, request, answer)));
      } else {
        channels
            .get(request.topic)
            .submit(
                key,
                ticket -> new Say(post, ticket),
                self.pid(),
                answer -> new Answered(post.id, request, answer));
      }
    }

    private void onReceipt(Context<Step> self, Answered answered) {
      recorder.record(
          answered.receipt instanceof Receipt.Accepted(Position position, boolean repeat)
              ? new Fact.Receipted(
                  answered.post, repeat ? "Repeat" : "Accepted", position.toString())
              : new Fact.Receipted(answered.post, answered.receipt.getClass().getSimpleName(), ""));
      Submit request = answered.request;
      boolean again = !(answered.receipt instanceof Receipt.Accepted) || Pulse.draw(3) == 0;
      if (again && request.key != 0 && request.triesLeft > 1) {
        self.sendAfter(
            Duration.ofMillis(Pulse.draw(3_000)),
            new Submit(request.topic, request.key, request.triesLeft - 1));
      }
    }
  }
}
