package dev.troupe.cluster.codec;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.troupe.process.Bytes;
import dev.troupe.process.InvalidMessageException;
import dev.troupe.process.MessageCodec;
import dev.troupe.process.TypeName;
import dev.troupe.process.message.Messages;
import java.io.IOException;
import java.net.URI;
import java.time.Year;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.Date;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

/** Classes that a {@link MessageCodec} of the application's makes into messages. */
class CodedTypesTest {
  public static final class UriCodec implements MessageCodec<URI> {
    @Override
    public Class<URI> type() {
      return URI.class;
    }

    @Override
    public Bytes encode(URI value) {
      return Bytes.copyOf(value.toString().getBytes(UTF_8));
    }

    @Override
    public URI decode(Bytes bytes) {
      return URI.create(new String(bytes.toArray(), UTF_8));
    }
  }

  public static final class ZoneCodec implements MessageCodec<ZoneId> {
    @Override
    public Class<ZoneId> type() {
      return ZoneId.class;
    }

    @Override
    public Bytes encode(ZoneId value) {
      return Bytes.copyOf(value.getId().getBytes(UTF_8));
    }

    @Override
    public ZoneId decode(Bytes bytes) {
      return ZoneId.of(new String(bytes.toArray(), UTF_8));
    }
  }

  @TypeName("test.Fragile")
  static final class Fragile {
    final int size;

    Fragile(int size) {
      this.size = size;
    }
  }

  @TypeName("test.Fragile")
  record FragileAsItWas(int size) {}

  /** It has no {@code equals}. */
  static final class Secret {}

  /** Its bytes vary, as if it encrypted. */
  abstract static class Varying<T> implements MessageCodec<T> {
    private final AtomicInteger nonce = new AtomicInteger();

    @Override
    public Bytes encode(T value) {
      return Bytes.copyOf(("" + nonce.incrementAndGet()).getBytes(UTF_8));
    }
  }

  public static final class SecretCodec extends Varying<Secret> {
    @Override
    public Class<Secret> type() {
      return Secret.class;
    }

    @Override
    public Secret decode(Bytes bytes) {
      return new Secret();
    }
  }

  public static final class YearCodec extends Varying<Year> {
    @Override
    public Class<Year> type() {
      return Year.class;
    }

    @Override
    public Year decode(Bytes bytes) {
      return Year.of(2000);
    }
  }

  public static final class PatternCodec implements MessageCodec<Pattern> {
    @Override
    public Class<Pattern> type() {
      return Pattern.class;
    }

    @Override
    public Bytes encode(Pattern value) {
      return Bytes.copyOf(value.pattern().getBytes(UTF_8));
    }

    @Override
    public Pattern decode(Bytes bytes) {
      return Pattern.compile(new String(bytes.toArray(), UTF_8));
    }
  }

  record Login(Year since, String password) {
    Login {
      password += UUID.randomUUID();
    }
  }

  record Vault(Secret secret) {}

  record Rule(Year since, Pattern filter) {}

  static final class Contested {}

  abstract static class Failing<T> implements MessageCodec<T> {
    @Override
    public Bytes encode(T value) {
      return Bytes.copyOf(new byte[((Fragile) value).size]);
    }

    @Override
    public T decode(Bytes bytes) throws IOException {
      throw new IOException("cannot make it out");
    }
  }

  public static final class FragileCodec extends Failing<Fragile> {
    @Override
    public Class<Fragile> type() {
      return Fragile.class;
    }
  }

  public static class FirstRival extends Failing<Contested> {
    @Override
    public Class<Contested> type() {
      return Contested.class;
    }
  }

  public static final class SecondRival extends FirstRival {}

  @TypeName("test.Site")
  record Site(String title, URI home, Map<URI, List<ZoneId>> mirrors) {}

  @TypeName("test.Site")
  record EarlierSite(String title) {}

  record Dated(List<Date> times) {}

  record Raw(byte[] content) {}

  private static final Site SITE =
      new Site(
          "a",
          URI.create(""),
          Map.of(URI.create("urn:b"), List.of(ZoneId.of("Europe/Oslo"), ZoneOffset.UTC)));

  private final Codec codec = new Codec().register(Site.class, Fragile.class);

  @Test
  void suchAValueTravelsAloneOrInARecordAndSoDoItsSubclasses() {
    assertThat(codec.decode(codec.encode(SITE), Site.class)).isEqualTo(SITE);
    assertThat(codec.decode(codec.encodeBriefly(SITE), Site.class)).isEqualTo(SITE);
    assertThat(codec.decode(codec.encode(ZoneOffset.MAX), ZoneId.class)).isEqualTo(ZoneOffset.MAX);
  }

  /** C910. */
  @Test
  void aCodecWhoseBytesVaryHidesNoOtherPartFromTheReadBack() {
    codec.register(Login.class, Rule.class, Vault.class);

    assertThatThrownBy(() -> codec.encodeStored(new Login(Year.of(2000), "a")))
        .hasMessageContaining("Login.password would be read as another value");
    assertThatThrownBy(() -> codec.encodeStored(new Rule(Year.of(1999), Pattern.compile("a"))))
        .hasMessageContaining("Rule.since would be read as another value");
    assertThatThrownBy(() -> codec.encodeStored(new Vault(new Secret())))
        .hasMessageContaining("Vault.secret cannot be compared");
  }

  @Test
  void eachPartMayBeComparedInItsOwnWay() {
    var rule = new Rule(Year.of(2000), Pattern.compile("a"));
    var value = List.of(Map.of("a", Optional.of(rule)), Set.of(Pattern.compile("b")));

    assertThat(codec.register(Rule.class).encodeStored(value).length()).isPositive();
  }

  /** C1031. */
  @Test
  void soMayThePartsOfASetOrOfAMapWhoseKeysHaveNoEquals() {
    var rule = new Rule(Year.of(2000), Pattern.compile("a"));
    var twin = new Rule(Year.of(2000), Pattern.compile("a"));
    var value = List.of(Set.of(rule, twin), Map.of(rule.filter, rule.since));

    assertThat(codec.register(Rule.class).encodeStored(value).length()).isPositive();
  }

  @Test
  void aSetOrMapHidesNoChangedPart() {
    codec.register(Login.class, Rule.class, Vault.class);

    assertThatThrownBy(() -> codec.encodeStored(Set.of(new Login(Year.of(2000), "a"))))
        .hasMessageContaining("would be read as another value");
    assertThatThrownBy(() -> codec.encodeStored(Map.of(Pattern.compile("a"), Year.of(1999))))
        .isInstanceOf(InvalidMessageException.class);
    assertThatThrownBy(() -> codec.encodeStored(Set.of(new Vault(new Secret()))))
        .hasMessageContaining("cannot be compared");
  }

  /** C1136. Other bytes would be another place in a stored set or map. */
  @Test
  void anEmptyOneIsTheKeyThatItWasInFormatSeven() {
    assertThat(codec.encodeKey(URI.create(""))).asHexString().isEqualTo("0BEFF0726A6E9C922200FF");
  }

  @Test
  void itCountsInAMailboxWithItsSize() {
    assertThat(Messages.weigh(List.of(new Fragile(1 << 20)))).isBetween(1 << 20, (1 << 20) + 200);
  }

  @Test
  void theNetworksThreadRunsNoCodec() {
    byte[] bytes = codec.encode(List.of(new Fragile(1)));

    assertThat(codec.decodeIfPlain(new Input().wrap(bytes, 0, bytes.length))).isNull();
  }

  @Test
  void aVersionThatLacksTheFieldKeepsIt() {
    var earlier = new Codec().register(EarlierSite.class);
    Bytes saved =
        earlier.withUnknownPartsOf(
            List.of(Bytes.copyOf(codec.encode(SITE))),
            Bytes.copyOf(earlier.encode(new EarlierSite("b"))));

    assertThat(codec.decode(saved.toArray(), Site.class))
        .isEqualTo(new Site("b", SITE.home(), SITE.mirrors()));
  }

  @Test
  void aCodecAloneRegistersNothing() {
    assertThatThrownBy(() -> new Codec().encode(SITE.home()))
        .hasMessageContaining("not registered");
    assertThatThrownBy(() -> new Codec().decode(codec.encode(SITE.home()), URI.class))
        .hasMessageContaining("not registered");
  }

  @Test
  void aCodecThatThrowsFailsTheSenderOrMakesTheValueUnreadable() {
    assertThatThrownBy(() -> Messages.weigh(new Fragile(-1)))
        .isInstanceOf(InvalidMessageException.class);
    assertThatThrownBy(() -> codec.encode(List.of(new Fragile(-1))))
        .isInstanceOf(InvalidMessageException.class)
        .hasMessageContaining("[0] was refused by its codec");
    assertThatThrownBy(() -> codec.decode(codec.encode(new Fragile(1)), Fragile.class))
        .isInstanceOf(DecodeException.class)
        .hasMessageContaining("cannot make it out");
  }

  @Test
  void aRecordOfTheSameNameIsUnreadableAndNeverEmpty() {
    var earlier = new Codec().register(FragileAsItWas.class);

    assertThatThrownBy(() -> earlier.decode(codec.encode(new Fragile(1)), Object.class))
        .hasMessageContaining("not registered");
  }

  @Test
  void whatCannotBeSentIsRefusedWhenItIsRegistered() {
    assertThatThrownBy(() -> codec.register(Dated.class))
        .hasMessageContainingAll("Dated", "java.util.Date", "MessageCodec");
    assertThatThrownBy(() -> codec.register(Raw.class))
        .hasMessageContainingAll("Raw", "Bytes.copyOf");
    assertThatThrownBy(() -> codec.register(Contested.class))
        .hasMessageContainingAll("FirstRival", "SecondRival");
  }
}
