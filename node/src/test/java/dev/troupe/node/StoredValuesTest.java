package dev.troupe.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.troupe.cluster.codec.Codec;
import dev.troupe.log.Saved;
import dev.troupe.process.Context;
import dev.troupe.process.InvalidMessageException;
import dev.troupe.topics.Durability;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Nothing is stored that would not be read as it was written. */
@Timeout(120)
class StoredValuesTest {
  record Cart(List<String> items) {}

  record Hall(Map<String, SortedSet<Integer>> seats) {}

  record Price(long cents) {
    Price {
      cents *= 100;
    }
  }

  record Login(String secret) {
    Login {
      secret = UUID.randomUUID() + secret;
    }
  }

  record Offer(Price price) {}

  private static Node node;
  private static int kinds;

  @BeforeAll
  static void start(@TempDir Path folder) {
    node =
        Node.builder()
            .dataFolder(folder)
            .unsafeSingleCopy()
            .messages(Cart.class, Hall.class, Offer.class)
            .start()
            .awaitReady(Duration.ofMinutes(1));
  }

  @AfterAll
  static void stop() {
    node.close();
  }

  /** C723. */
  @Test
  void aSavedStateMustBeImmutable() {
    var cart = new Cart(new ArrayList<>());
    String refusal = "Cart.items is a java.util.ArrayList; use List.copyOf";

    assertThatThrownBy(() -> node.keepSaved("cart", Cart.class, cart, _ -> (_, _) -> {}))
        .hasMessage(refusal);
    assertThat(thrownInEntity((_, saved) -> saved.save(cart))).hasMessage(refusal);
    assertThat(thrownInEntity((_, saved) -> saved.overwrite(cart))).hasMessage(refusal);
  }

  /** C722. */
  @Test
  void whatCouldNeverBeReadIsRefused() {
    assertRefused(new Hall(Map.of("A", new TreeSet<>(Set.of(1, 2)))), "Hall.seats");
  }

  @Test
  void butItIsReadIfItIsStoredAlready() {
    var hall = new Hall(Map.of("A", new TreeSet<>(Set.of(1, 2))));
    Codec codec = new Codec().register(Hall.class);

    assertThat(codec.decodeStored(codec.encode(hall), Hall.class)).isEqualTo(hall);
  }

  @Test
  void whatWouldBeReadAsAnotherValueIsRefused() {
    assertRefused(new Offer(new Price(5)), "Offer.price.cents would be read as another value");
  }

  /** C910. */
  @Test
  void soIsWhatWouldBeReadAsAnotherValueEachTime() {
    assertThatThrownBy(() -> new Codec().register(Login.class).encodeStored(new Login("a")))
        .hasMessageContaining("Login.secret would be read as another value");
  }

  private static void assertRefused(Object value, String words) {
    assertThat(
            new Throwable[] {
              catchThrowable(() -> node.state().register("any", Object.class).set(value)),
              catchThrowable(
                  () ->
                      node.durableTopics("kind" + kinds++, Object.class, Durability.DEFAULT)
                          .get("a")
                          .publish(value)),
              thrownInEntity((_, saved) -> saved.save(value)),
              thrownInEntity((self, saved) -> saved.remind(self, "r", Duration.ofDays(1), value))
            })
        .allSatisfy(
            thrown ->
                assertThat(thrown)
                    .isInstanceOf(InvalidMessageException.class)
                    .hasMessageContaining(words));
  }

  private static Throwable thrownInEntity(BiConsumer<Context<Object>, Saved<Object>> write) {
    var thrown = new CompletableFuture<Throwable>();
    node.<Object, Object>keepSaved(
            "kind" + kinds++,
            Object.class,
            "",
            saved -> (self, _) -> thrown.complete(catchThrowable(() -> write.accept(self, saved))))
        .get("ada")
        .send("go");
    return thrown.join();
  }
}
