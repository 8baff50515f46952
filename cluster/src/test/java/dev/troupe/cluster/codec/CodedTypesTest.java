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
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.Date;
import java.util.List;
import java.util.Map;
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
