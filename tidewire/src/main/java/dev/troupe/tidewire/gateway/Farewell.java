package dev.troupe.tidewire.gateway;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Locale;

/** Why a connection is closed, with the code that the client sees. */
enum Farewell {
  GOODBYE(1000),
  GOING_AWAY(1001),
  BAD_FRAME(1002),
  NOT_TEXT(1003),
  TOO_BIG(1009),
  SESSION_LOST(1011),
  TRY_ELSEWHERE(1013),
  BAD_TOKEN(4001),
  NOT_SIGNED_IN(4002),
  FLOOD(4003),
  TOO_SLOW(4004),
  SILENT(4005),
  TOO_MANY_CONNECTIONS(4006),
  DISCONNECTED(4007);

  private final int code;

  Farewell(int code) {
    this.code = code;
  }

  Frame frame() {
    byte[] reason = name().toLowerCase(Locale.ROOT).getBytes(StandardCharsets.US_ASCII);
    var payload =
        ByteBuffer.allocate(Short.BYTES + reason.length).putShort((short) code).put(reason);
    return Frame.of(Frame.CLOSE, payload.array());
  }
}
