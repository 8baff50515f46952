package dev.troupe.tidewire.gateway;

import static dev.troupe.tidewire.gateway.Talker.type;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JOSEObjectType;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.JWSHeader;
import com.nimbusds.jose.JWSObject;
import com.nimbusds.jose.JWSSigner;
import com.nimbusds.jose.Payload;
import com.nimbusds.jose.crypto.factories.DefaultJWSSignerFactory;
import com.nimbusds.jose.jwk.JWK;
import com.nimbusds.jose.jwk.JWKSet;
import com.nimbusds.jose.jwk.RSAKey;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;

/** An identity provider on loopback, which publishes keys and signs tokens. */
final class MockProvider implements AutoCloseable {
  static final String NAME = "https://login.example/";

  final AtomicInteger fetches = new AtomicInteger();
  volatile List<JWK> keys;
  volatile boolean isDown;

  /** Whether its answers are a space now and then, for half a minute. */
  volatile boolean trickles;

  /** JSON that comes before the keys, with a comma after each value. */
  volatile String oddKeys = "";

  /** A fetch waits for this. */
  volatile CompletableFuture<Boolean> gate = CompletableFuture.completedFuture(true);

  private final HttpServer server;

  MockProvider(JWK... keys) throws IOException {
    this.keys = List.of(keys);
    server = HttpServer.create(new InetSocketAddress("127.0.0.1", 0), 0, "/keys", this::serve);
    server.start();
  }

  URI keySet() {
    return URI.create("http://127.0.0.1:" + server.getAddress().getPort() + "/keys");
  }

  /** The claims are JSON with single quotes and no braces. */
  static String sign(JWK key, String type, String claims) throws JOSEException {
    var algorithm = key instanceof RSAKey ? JWSAlgorithm.RS256 : JWSAlgorithm.ES256;
    var header =
        new JWSHeader.Builder(algorithm).keyID(key.getKeyID()).type(new JOSEObjectType(type));
    return sign(header.build(), new DefaultJWSSignerFactory().createJWSSigner(key), claims);
  }

  static String sign(JWSHeader header, JWSSigner signer, String claims) throws JOSEException {
    var token = new JWSObject(header, new Payload("{" + claims.replace('\'', '"') + "}"));
    token.sign(signer);
    return token.serialize();
  }

  @Override
  public void close() {
    gate.complete(true);
    server.stop(0);
  }

  private void serve(HttpExchange exchange) throws IOException {
    try (exchange) {
      fetches.incrementAndGet();
      gate.join();
      if (trickles) {
        exchange.sendResponseHeaders(200, 0);
        for (int sent = 0; sent < 300; sent++) {
          exchange.getResponseBody().write(' ');
          exchange.getResponseBody().flush();
          LockSupport.parkNanos(Duration.ofMillis(100).toNanos());
        }
        return;
      }
      byte[] body =
          new JWKSet(keys).toString().replace("\"keys\":[", "\"keys\":[" + oddKeys).getBytes(UTF_8);
      exchange.sendResponseHeaders(isDown ? 503 : 200, body.length);
      exchange.getResponseBody().write(body);
    }
  }
}
