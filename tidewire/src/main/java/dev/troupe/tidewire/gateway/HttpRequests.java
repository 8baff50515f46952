package dev.troupe.tidewire.gateway;

import dev.troupe.node.http.FewHeaders;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.codec.http.QueryStringDecoder;
import io.netty.handler.codec.http.TooLongHttpContentException;
import io.netty.handler.codec.http.TooLongHttpHeaderException;
import io.netty.handler.codec.http.TooLongHttpLineException;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** How the head of an HTTP request is read, and its limits. They are the same on every port. */
final class HttpRequests {
  private static final int MAX_LINE_BYTES = 8 << 10;

  /** A browser sends all the cookies of the domain, also those of other applications. */
  private static final int MAX_HEADER_BYTES = 64 << 10;

  /** A connection with more unanswered requests is closed. */
  private static final int MAX_PIPELINED = 128;

  private static final Pattern SCHEME_AND_HOST = Pattern.compile("^[a-zA-Z]+://[^/?]*");

  /** Why a request could not be read. */
  record Fault(HttpResponseStatus status, String message) {}

  private HttpRequests() {}

  static HttpServerCodec codec() {
    return new HttpServerCodec(
        FewHeaders.decoding()
            .setMaxInitialLineLength(MAX_LINE_BYTES)
            .setMaxHeaderSize(MAX_HEADER_BYTES),
        MAX_PIPELINED);
  }

  static @Nullable Fault faultOf(HttpRequest request) {
    return switch (request.decoderResult().cause()) {
      case null -> null;
      case TooLongHttpLineException _ ->
          new Fault(
              HttpResponseStatus.REQUEST_URI_TOO_LONG,
              "The request's first line may have " + MAX_LINE_BYTES + " bytes.");
      case TooLongHttpHeaderException _ ->
          new Fault(
              HttpResponseStatus.REQUEST_HEADER_FIELDS_TOO_LARGE,
              "A request may have "
                  + FewHeaders.MOST
                  + " headers of "
                  + MAX_HEADER_BYTES
                  + " bytes in all.");
      case TooLongHttpContentException _ ->
          new Fault(
              HttpResponseStatus.REQUEST_ENTITY_TOO_LARGE,
              "A body may have " + Limits.MAX_MESSAGE_BYTES + " bytes.");
      default -> new Fault(HttpResponseStatus.BAD_REQUEST, "That is not HTTP.");
    };
  }

  /** The path and the query. A proxy may put the scheme and the host before them. */
  static QueryStringDecoder target(HttpRequest request) {
    return new QueryStringDecoder(SCHEME_AND_HOST.matcher(request.uri()).replaceFirst(""));
  }
}
