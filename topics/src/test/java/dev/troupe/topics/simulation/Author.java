package dev.troupe.topics.simulation;

import dev.troupe.cluster.simulation.SimulatedNode;
import dev.troupe.cluster.simulation.Simulation;
import dev.troupe.process.Behavior;
import dev.troupe.process.Context;
import dev.troupe.process.Pid;
import dev.troupe.topics.Key;
import dev.troupe.topics.Receipt;
import dev.troupe.topics.Ticket;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The process that publishes for one node, in each of the ways that the API offers. */
final class Author implements Behavior<Author.Message> {
  sealed interface Message {}

  /** Publish the oldest order. */
  record Next() implements Message {}

  /** The receipt of the request with this number. */
  record Answered(int request, Receipt receipt) implements Message {}

  private record Order(
      Publications topic, @Nullable Key key, String text, CompletableFuture<Receipt> receipt) {}

  private record Request(Order order, Attempt attempt) {}

  private final Simulation simulation;
  private final SimulatedNode node;
  private final Queue<Order> orders = new ArrayDeque<>();
  private final List<Request> requests = new ArrayList<>();
  private final Pid<Message> pid;

  Author(Simulation simulation, SimulatedNode node) {
    this.simulation = simulation;
    this.node = node;
    var processes = TopicsNode.of(node).processes();
    pid = processes.spawn(this);
    simulation.then(
        processes.whenDown(pid),
        reason ->
            simulation.fail(new AssertionError("the author on " + node + " has died: " + reason)));
  }

  /** The receipt never comes if the node stops first. */
  CompletableFuture<Receipt> post(Publications topic, @Nullable Key key, String text) {
    var order = new Order(topic, key, text, new CompletableFuture<>());
    orders.add(order);
    node.execute(() -> pid.send(new Next()));
    return order.receipt;
  }

  @Override
  public void onMessage(Context<Message> self, Message message) {
    switch (message) {
      case Next _ -> publish(self, orders.remove());
      case Answered(int request, Receipt receipt) -> onReceipt(requests.get(request), receipt);
    }
  }

  private void publish(Context<Message> self, Order order) {
    TopicName name = order.topic.name;
    Key key = order.key;
    var request = new Request(order, order.topic.begin(node, this, key, order.text));
    Post post = request.attempt.post;
    Function<Ticket, Room.Request> say = ticket -> new Room.Say(post, ticket);
    TopicsNode here = TopicsNode.of(node);
    CompletableFuture<Receipt> receipt;
    if (!name.hasEntity()) {
      var topic = here.news.get(name.id());
      receipt = key == null ? topic.publish(post) : topic.publish(key, post);
    } else if (simulation.random().nextBoolean()) {
      receipt = here.entityTopic(name).submit(key, say);
    } else {
      int number = requests.size();
      requests.add(request);
      here.entityTopic(name).submit(key, say, self.pid(), answer -> new Answered(number, answer));
      return;
    }
    self.onComplete(receipt, answer -> onReceipt(request, answer));
  }

  private void onReceipt(Request request, Receipt receipt) {
    simulation.guard(() -> request.order.topic.onReceipt(request.attempt, receipt));
    request.order.receipt.complete(receipt);
  }
}
