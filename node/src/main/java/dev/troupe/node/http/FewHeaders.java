package dev.troupe.node.http;

import io.netty.handler.codec.http.DefaultHttpHeaders;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpHeadersFactory;
import io.netty.handler.codec.http.TooLongHttpHeaderException;

/** Limits the number of a request's headers. Each takes some 150 bytes of heap, however short. */
public final class FewHeaders {
  /** A request with more fails with a {@link TooLongHttpHeaderException}. */
  public static final int MOST = 200;

  private static final class Counted extends DefaultHttpHeaders {
    @Override
    public HttpHeaders add(CharSequence name, Object value) {
      if (size() >= MOST) {
        throw new TooLongHttpHeaderException();
      }
      return super.add(name, value);
    }
  }

  private static final HttpHeadersFactory FACTORY =
      new HttpHeadersFactory() {
        @Override
        public HttpHeaders newHeaders() {
          return new Counted();
        }

        @Override
        public HttpHeaders newEmptyHeaders() {
          return new Counted();
        }
      };

  private FewHeaders() {}

  /** Returns a decoder's settings with that limit. */
  public static HttpDecoderConfig decoding() {
    return new HttpDecoderConfig().setHeadersFactory(FACTORY).setTrailersFactory(FACTORY);
  }
}
