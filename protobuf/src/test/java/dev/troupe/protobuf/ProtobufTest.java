package dev.troupe.protobuf;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import com.google.protobuf.DescriptorProtos.FeatureSet;
import com.google.protobuf.DynamicMessage;
import com.google.protobuf.Empty;
import com.google.protobuf.FloatValue;
import com.google.protobuf.JavaFeaturesProto;
import com.google.protobuf.JavaFeaturesProto.JavaFeatures;
import com.google.protobuf.ListValue;
import com.google.protobuf.StringValue;
import com.google.protobuf.Struct;
import com.google.protobuf.Syntax;
import com.google.protobuf.UnknownFieldSet;
import com.google.protobuf.Value;
import dev.troupe.cluster.codec.Codec;
import dev.troupe.log.Saved;
import dev.troupe.node.fixture.InJvmCluster;
import dev.troupe.process.Behavior;
import dev.troupe.process.Bytes;
import dev.troupe.process.Context;
import dev.troupe.process.InvalidMessageException;
import dev.troupe.process.Pid;
import dev.troupe.process.message.Messages;
import dev.troupe.topics.Event;
import dev.troupe.topics.From;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The well-known types stand for an application's own, since protoc has generated them too. */
@Timeout(180)
class ProtobufTest {
  private static final Duration PATIENCE = Duration.ofMinutes(1);

  record Merge(Struct changes, Pid<Struct> reply) {}

  record Profile(Saved<Struct> saved) implements Behavior<Merge> {
    @Override
    public void onMessage(Context<Merge> self, Merge merge) {
      Struct next = saved.get().toBuilder().mergeFrom(merge.changes()).build();
      self.onComplete(saved.save(next), merge.reply()::send);
    }
  }

  record Upload(ByteString content) {}

  private final Codec codec = new Codec().register(Struct.class, Empty.class, Upload.class);

  @Test
  void theyAreMessagesSavedStatePostsAndElementsAmongThreeNodes(@TempDir Path folder) {
    var nodes = new InJvmCluster().init(folder, 3).startAll(node -> node.messages(Merge.class));
    try {
      var profiles =
          nodes.stream()
              .map(
                  node ->
                      node.keepSaved(
                          "profile", Struct.class, Struct.getDefaultInstance(), Profile::new))
              .toList();
      var news =
          nodes.stream().map(node -> node.topics("news", StringValue.class).get("all")).toList();
      nodes.awaitReady(PATIENCE);

      Struct last = struct();
      for (int i = 0; i < 3; i++) {
        Struct changes = struct("k" + i);
        last = profiles.get(i).get("ada").call(reply -> new Merge(changes, reply), PATIENCE);
      }
      assertThat(last).isEqualTo(struct("k0", "k1", "k2"));

      var before = news.get(0).head().join();
      news.get(0).publish(StringValue.of("2:1")).join();
      for (int i = 0; i < 3; i++) {
        var heard = new CompletableFuture<StringValue>();
        Pid<Event<StringValue>> reader =
            nodes
                .get(i)
                .spawn(
                    (_, event) -> {
                      if (event instanceof Event.Published<StringValue> post) {
                        heard.complete(post.message());
                      }
                    });
        news.get(i).subscribe(reader, From.after(before), event -> event);
        assertThat(heard.join()).isEqualTo(StringValue.of("2:1"));
      }

      nodes
          .get(0)
          .state()
          .set("seen", Struct.class)
          .add(struct("a", "b"))
          .retrying(PATIENCE)
          .join();
      assertThat(nodes.get(1).state().set("seen", Struct.class).contains(struct("b", "a")).join())
          .isTrue();
    } finally {
      nodes.close();
    }
  }

  @Test
  void aFieldOfANewerVersionSurvives() {
    var field = UnknownFieldSet.Field.newBuilder().addVarint(7).build();
    Empty newer =
        Empty.newBuilder()
            .setUnknownFields(UnknownFieldSet.newBuilder().addField(9, field).build())
            .build();

    assertThat(codec.decode(codec.encode(newer), Empty.class))
        .isEqualTo(newer)
        .isNotEqualTo(Empty.getDefaultInstance());
  }

  /** C276. */
  @Test
  void everyNanGivesTheSameBytes() {
    Function<Double, Struct> holding =
        number ->
            struct("a").toBuilder()
                .putFields(
                    "n",
                    Value.newBuilder()
                        .setListValue(
                            ListValue.newBuilder()
                                .addValues(Value.newBuilder().setNumberValue(number)))
                        .build())
                .build();
    Struct odd = holding.apply(Double.longBitsToDouble(0xfff8_0000_0000_0001L));
    codec.register(FloatValue.class);

    assertThat(codec.encode(odd)).isEqualTo(codec.encode(holding.apply(Double.NaN)));
    assertThat(codec.decode(codec.encode(odd), Struct.class)).isEqualTo(odd);
    assertThat(codec.encode(FloatValue.of(Float.intBitsToFloat(0xffc0_0001))))
        .isEqualTo(codec.encode(FloatValue.of(Float.NaN)));
  }

  @Test
  void everyKindOfByteStringTravels() {
    ByteString text = ByteString.copyFromUtf8("x".repeat(200));
    for (ByteString each : List.of(ByteString.EMPTY, text, text.substring(1), text.concat(text))) {
      assertThat(codec.decode(codec.encode(new Upload(each)), Upload.class).content())
          .isEqualTo(each);
    }
  }

  /** These take 4 bytes each on the wire. */
  @Test
  void smallPartsWeighAsTheObjectsThatTheyAre() {
    var list = ListValue.newBuilder();
    IntStream.range(0, 1000).forEach(_ -> list.addValues(Value.newBuilder().setBoolValue(true)));

    assertThat(Messages.weigh(list.build())).isBetween(32_000, 200_000);
  }

  @Test
  void buildersAndDynamicMessagesAreRefused() {
    assertThatThrownBy(() -> Messages.weigh(Struct.newBuilder()))
        .isInstanceOf(InvalidMessageException.class);
    assertThatThrownBy(() -> codec.register(DynamicMessage.class)).hasMessageContaining("protoc");
  }

  private static Struct struct(String... keys) {
    var struct = Struct.newBuilder();
    for (String key : keys) {
      struct.putFields(key, Value.newBuilder().setStringValue(key).build());
    }
    return struct.build();
  }

  /** C721. */
  @Test
  void aDocumentOfAHundredLevelsIsReadAndADeeperOneIsRefused() {
    assertThat(codec.decode(codec.encode(nested(100)), Struct.class)).isEqualTo(nested(100));
    assertThatThrownBy(() -> codec.encode(nested(101))).hasMessageContaining("300 messages deep");
  }

  @Test
  void aDeeperOneThatIsStoredAlreadyIsRead() throws Exception {
    Bytes stored = Bytes.copyOf(nested(150).toByteArray());

    assertThat(new ProtobufCodec<>().forClass(Struct.class).decode(stored)).isEqualTo(nested(150));
  }

  /** C724. */
  @Test
  void anExtensionThatNoReaderCouldFindIsRefused() {
    var java = JavaFeatures.newBuilder().setLargeEnum(true).build();
    var features = FeatureSet.newBuilder().setExtension(JavaFeaturesProto.java_, java).build();

    assertThatThrownBy(() -> codec.register(FeatureSet.class).encode(features))
        .hasMessageContaining("the extension pb.java");
  }

  /** C736. Folders of format 7 have Java's names, which are read too. */
  @Test
  void anEnumGoesByItsFullNameAndItsNumbers() {
    codec.register(Syntax.class);

    assertThat(codec.encode(Syntax.SYNTAX_PROTO3))
        .isEqualTo(constant("google.protobuf.Syntax coded", " 00000001"));
    for (Syntax each : Syntax.values()) {
      assertThat(codec.decode(codec.encode(each), Syntax.class)).isEqualTo(each);
      assertThat(codec.decode(constant(Syntax.class.getName(), each.name()), Syntax.class))
          .isEqualTo(each);
    }
  }

  private static byte[] constant(String type, String name) {
    ByteBuffer bytes = ByteBuffer.allocate(9).put((byte) 10);
    for (String each : List.of(type, name)) {
      var hash = new CRC32C();
      hash.update(each.getBytes(StandardCharsets.UTF_8));
      bytes.putInt((int) hash.getValue());
    }
    return bytes.array();
  }

  private static Struct nested(int levels) {
    return levels == 1
        ? struct("leaf")
        : Struct.newBuilder()
            .putFields("in", Value.newBuilder().setStructValue(nested(levels - 1)).build())
            .build();
  }
}
