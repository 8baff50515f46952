package dev.troupe.cluster.codec;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.troupe.process.Bytes;
import dev.troupe.process.TypeName;
import java.math.BigDecimal;
import java.time.Instant;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class PlainFormTest {
  enum Tier {
    FREE,
    PAID
  }

  sealed interface Payment {}

  record Card(String number) implements Payment {}

  record Voucher() implements Payment {}

  record Box<T>(T content) {}

  record Account(
      int visits,
      @Nullable Long limit,
      double share,
      float ratio,
      char initial,
      Tier tier,
      List<Payment> payments,
      Map<String, Set<Integer>> tags,
      Map<Tier, BigDecimal> prices,
      Optional<Instant> closed,
      Box<Short> box,
      Collection<String> others,
      Bytes picture,
      @Nullable Object anything) {}

  @TypeName("order")
  record OldOrder(String count, Tier tier, boolean gift) {}

  @TypeName("order")
  record NewOrder(int count, Tier tier, long credit, Box<List<Double>> extra, String note) {}

  @TypeName("order")
  record Order(int count, Tier tier) {
    Order {
      if (count < 0) {
        throw new IllegalArgumentException("below zero");
      }
    }
  }

  @TypeName("cart")
  record NewCart(List<NewOrder> orders) {}

  @TypeName("cart")
  record Cart(List<Order> orders) {}

  private final Codec codec = new Codec().register(Account.class, Order.class);
  private final PlainForm form = new PlainForm(codec);

  @Test
  void whatIsShownGivesTheSameBytesAgain() {
    var bare =
        new Account(
            0,
            null,
            0,
            0,
            '\0',
            Tier.FREE,
            List.of(),
            Map.of(),
            Map.of(),
            Optional.empty(),
            new Box<>((short) 0),
            List.of(),
            Bytes.EMPTY,
            null);
    assertComesBack(bare);
    for (Object anything :
        List.of(
            5,
            5L,
            "text",
            true,
            0.5,
            Tier.PAID,
            new Card("1"),
            Set.of(1),
            Map.of("a", 'b'),
            Optional.of(Optional.empty()),
            List.of((byte) 1),
            new Box<>(7))) {
      assertComesBack(full(Double.NaN, Map.of("a", Set.of(1, 2)), anything));
    }
    assertComesBack(full(-0.0, Map.of("@bytes", Set.of(1)), 1e-300));
  }

  @Test
  void aValueThatCannotBeReadIsShownAndCanBeMended() {
    Bytes stored =
        new Codec().register(OldOrder.class).encodeStored(new OldOrder("three", Tier.PAID, true));

    var shown =
        new HashMap<Object, Object>(
            (Map<?, ?>) Objects.requireNonNull(form.show(stored, Order.class)));

    assertThat(shown)
        .containsEntry("count", "three")
        .containsEntry("tier", "PAID")
        .containsValue(true);
    assertThatThrownBy(() -> form.parse(shown, Order.class, stored))
        .hasMessageContaining("Order.count is not of the type Integer");
    assertThat(form.parse(Map.of("count", 3, "tier", "PAID"), Order.class))
        .isEqualTo(codec.encodeStored(new Order(3, Tier.PAID)));
    assertThat(form.parse(PlainForm.raw(stored), Order.class)).isEqualTo(stored);
  }

  /** D2566. */
  @Test
  void aMendKeepsTheFieldsOfAnotherVersionOrIsRefused() {
    var newer = new Codec().register(NewOrder.class);
    var extra = new Box<>(List.of(0.1, 1e-300));
    Bytes stored = newer.encodeStored(new NewOrder(-1, Tier.PAID, 77, extra, ""));
    var shown =
        new HashMap<Object, Object>(
            (Map<?, ?>) Objects.requireNonNull(form.show(stored, Order.class)));
    shown.put("count", 3);

    assertThat(newer.decodeStored(form.parse(shown, Order.class, stored).toArray(), NewOrder.class))
        .isEqualTo(new NewOrder(3, Tier.PAID, 77, extra, ""));
    assertThatThrownBy(() -> form.parse(Map.of("count", 3, "tier", "PAID"), Order.class, stored))
        .hasMessageContaining("would erase the fields [#");
    shown.replaceAll((_, value) -> value.equals(77L) ? 78 : value);
    assertThatThrownBy(() -> form.parse(shown, Order.class, stored))
        .hasMessageContaining("must stay as it is stored");
  }

  /** D2566. */
  @Test
  void anItemMayBeTakenOutButNotWrittenAnewWithoutSuchAField() {
    var newer = new Codec().register(NewCart.class);
    var order = new NewOrder(1, Tier.PAID, 77, new Box<>(List.of()), "");
    Bytes stored = newer.encodeStored(new NewCart(List.of(order, order)));
    var carts = new PlainForm(new Codec().register(Cart.class));
    var shown = (Map<?, ?>) Objects.requireNonNull(carts.show(stored, Cart.class));
    Object kept = ((List<?>) Objects.requireNonNull(shown.get("orders"))).getFirst();

    Bytes shorter = carts.parse(Map.of("orders", List.of(kept)), Cart.class, stored);

    assertThat(newer.decodeStored(shorter.toArray(), NewCart.class).orders())
        .containsExactly(order);
    var rewritten = Map.of("orders", List.of(kept, Map.of("count", 2, "tier", "PAID")));
    assertThatThrownBy(() -> carts.parse(rewritten, Cart.class, stored))
        .hasMessageContaining("would erase");
  }

  @Test
  void aMistakeIsNamedAndNothingIsRoundedOrGuessed() {
    for (Object count : List.of("three", 1.5, 1L << 40, true, List.of())) {
      assertThatThrownBy(() -> form.parse(Map.of("count", count, "tier", "PAID"), Order.class))
          .hasMessage("Order.count is not of the type Integer");
    }
    assertThatThrownBy(() -> form.parse(Map.of("count", 1, "tier", "paid"), Order.class))
        .hasMessageContaining("one of [FREE, PAID]");
    assertThatThrownBy(() -> form.parse(Map.of("count", -1, "tier", "PAID"), Order.class))
        .hasMessageContaining("below zero");
    assertThatThrownBy(() -> form.parse(Map.of("number", "1"), Payment.class))
        .hasMessageContaining("@type");
    assertThatThrownBy(() -> form.parse(null, Order.class))
        .isInstanceOf(IllegalArgumentException.class);
  }

  private void assertComesBack(Account account) {
    Bytes stored = codec.encodeStored(account);
    Object shown = form.show(stored, Account.class);
    assertThat(form.parse(shown, Account.class)).as("%s", shown).isEqualTo(stored);
  }

  private static Account full(double share, Map<String, Set<Integer>> tags, Object anything) {
    return new Account(
        7,
        Long.MAX_VALUE,
        share,
        0.1f,
        'ж',
        Tier.PAID,
        List.of(new Card("42"), new Voucher()),
        tags,
        Map.of(Tier.PAID, new BigDecimal("9.90")),
        Optional.of(Instant.EPOCH),
        new Box<>((short) 3),
        Set.of("x"),
        Bytes.copyOf(new byte[] {1, -1}),
        anything);
  }
}
