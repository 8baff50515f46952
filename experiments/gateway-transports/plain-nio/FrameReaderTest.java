package dev.troupe.tidewire.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.http.websocketx.ContinuationWebSocketFrame;
import io.netty.handler.codec.http.websocketx.PingWebSocketFrame;
import io.netty.handler.codec.http.websocketx.TextWebSocketFrame;
import io.netty.handler.codec.http.websocketx.WebSocket13FrameEncoder;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The frames come from Netty's encoder, which shares no code with the reader. */
class FrameReaderTest {
  private static final HexFormat HEX = HexFormat.of();
  private static final int[] LENGTHS = {0, 1, 5, 125, 126, 127, 300, 4000};

  @Test
  void messagesSurviveAnySplitIntoFragmentsAndReads() throws FrameReader.Violation {
    var random = new Random(1);
    var encoder = new EmbeddedChannel(new WebSocket13FrameEncoder(true));
    List<String> sent = new ArrayList<>();
    for (int message = 0; message < 500; message++) {
      var whole = new ByteArrayOutputStream();
      for (int left = random.nextInt(1, 5), fragment = 0; left > 0; left--, fragment++) {
        if (random.nextInt(4) == 0) {
          encoder.writeOutbound(new PingWebSocketFrame(Unpooled.wrappedBuffer(new byte[] {7})));
          sent.add(Frame.PING + " 07");
        }
        byte[] part = new byte[LENGTHS[random.nextInt(LENGTHS.length)]];
        random.nextBytes(part);
        whole.writeBytes(part);
        ByteBuf content = Unpooled.wrappedBuffer(part);
        encoder.writeOutbound(
            fragment == 0
                ? new TextWebSocketFrame(left == 1, 0, content)
                : new ContinuationWebSocketFrame(left == 1, 0, content));
      }
      sent.add(Frame.TEXT + " " + HEX.formatHex(whole.toByteArray()));
    }
    var stream = new ByteArrayOutputStream();
    for (ByteBuf bytes; (bytes = encoder.readOutbound()) != null; bytes.release()) {
      stream.writeBytes(ByteBufUtil.getBytes(bytes));
    }

    var reader = new FrameReader();
    ByteBuffer in = ByteBuffer.wrap(stream.toByteArray()).limit(0);
    List<String> received = new ArrayList<>();
    while (in.limit() < in.capacity()) {
      in.limit(Math.min(in.capacity(), in.limit() + random.nextInt(1, 4)));
      while (reader.read(in) instanceof FrameReader.Received frame) {
        if (frame.opcode() != Frame.CONTINUATION) {
          received.add(frame.opcode() + " " + HEX.formatHex(frame.content()));
        }
      }
    }
    assertThat(received).isEqualTo(sent);
  }

  @ParameterizedTest(name = "{0}")
  @CsvSource({
    "no mask, 8100, BAD_FRAME",
    "a reserved bit, c180, BAD_FRAME",
    "a reserved opcode, 8380, BAD_FRAME",
    "a fragmented ping, 0980, BAD_FRAME",
    "a long ping, 89fe, BAD_FRAME",
    "half a close code, 88810000000003, BAD_FRAME",
    "a reserved close code, 88820000000003ed, BAD_FRAME",
"a continuation of nothing, 8080, BAD_FRAME",
    "a text inside another, 0180000000008180, BAD_FRAME",
    "a length with too many bytes, 81fe0005, BAD_FRAME",
    "a negative length, 81ff8000000000000000, BAD_FRAME",
    "a length of 16 KiB and one, 81fe4001, TOO_BIG",
    "the greatest length, 81ff7fffffffffffffff, TOO_BIG",
    "a binary frame, 8280, NOT_TEXT"
  })
  void aBadFrameIsRefusedByItsHeader(String what, String bytes, Farewell expected) {
    var reader = new FrameReader();
    ByteBuffer in = ByteBuffer.wrap(HEX.parseHex(bytes));
    Farewell told = null;
    try {
      while (reader.read(in) != null) {}
    } catch (FrameReader.Violation violation) {
      told = violation.farewell;
    }
    assertThat(told).as(what).isEqualTo(expected);
  }
}
