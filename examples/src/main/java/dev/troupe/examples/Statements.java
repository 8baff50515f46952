package dev.troupe.examples;

import dev.troupe.log.Saved;
import dev.troupe.names.KeepAliveOptions;
import dev.troupe.node.Node;
import dev.troupe.process.Behavior;
import dev.troupe.process.Context;
import dev.troupe.process.TypeName;
import dev.troupe.topics.Durability;
import dev.troupe.topics.EntityTopics;
import dev.troupe.topics.Event;
import dev.troupe.topics.History;
import dev.troupe.topics.Key;
import dev.troupe.topics.Publisher;
import dev.troupe.topics.Receipt;
import dev.troupe.topics.Ticket;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.stream.Stream;

/** Accounts whose balance and bookings are written together, and outlive a restart of the node. */
public final class Statements {
  @TypeName("statements.Booking")
  record Booking(long sum, long balance) {}

  record Book(long sum, Ticket ticket) {}

  record Account(Saved<Long> balance, Publisher<Booking> bookings) implements Behavior<Book> {
    @Override
    public void onMessage(Context<Book> self, Book book) {
      long next = balance.get() + book.sum();
      Receipt receipt = bookings.publish(new Booking(book.sum(), next), book.ticket());
      if (receipt instanceof Receipt.Accepted accepted && !accepted.repeat()) {
        var _ = balance.save(next);
      }
    }
  }

  static void main() throws IOException, InterruptedException {
    Path folder = Files.createTempDirectory("statements");
    try (Node node = start(folder)) {
      EntityTopics<Book, Booking> accounts = accounts(node);
      book(accounts, "salary", 100);
      book(accounts, "rent", -40);
    }
    try (Node node = start(folder)) {
      EntityTopics<Book, Booking> accounts = accounts(node);
      book(accounts, "rent", -40);
      book(accounts, "lunch", -5);

      History<Booking> page = accounts.get("ada").history(null, 50, null).join();
      page.messages().forEach(published -> IO.println(published.message()));

      BlockingQueue<Event<Booking>> database = new LinkedBlockingQueue<>();
      accounts.export(events -> database.addAll(events));
      if (database.take() instanceof Event.Published<Booking> first) {
        IO.println("Exported first: " + first.message());
      }
    }
    try (Stream<Path> files = Files.walk(folder)) {
      files.sorted(Comparator.reverseOrder()).forEach(file -> file.toFile().delete());
    }
  }

  private static Node start(Path folder) {
    return Node.builder()
        .dataFolder(folder)
        .messages(Book.class)
        .unsafeSingleCopy()
        .start()
        .awaitReady(Duration.ofSeconds(30));
  }

  private static EntityTopics<Book, Booking> accounts(Node node) {
    var options = KeepAliveOptions.DEFAULT;
    var forAYear = Durability.DEFAULT.withAge(Duration.ofDays(365));
    return node.durableTopics(
        "account", Booking.class, Long.class, 0L, Account::new, options, forAYear);
  }

  /** The key makes it safe to ask again. */
  private static void book(EntityTopics<Book, Booking> accounts, String name, long sum) {
    var key = new Key("bank", name);
    while (true) {
      Receipt receipt = accounts.get("ada").submit(key, ticket -> new Book(sum, ticket)).join();
      if (receipt instanceof Receipt.Accepted(_, boolean repeat)) {
        IO.println(name + (repeat ? ": booked already" : ": booked"));
        return;
      }
    }
  }
}
