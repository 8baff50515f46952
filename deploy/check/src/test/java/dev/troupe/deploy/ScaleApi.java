package dev.troupe.deploy;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsServer;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.security.KeyStore;
import java.util.Map;
import java.util.function.IntSupplier;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;

/** Stands in, on loopback, for the one request that the chart makes of Kubernetes. */
final class ScaleApi implements AutoCloseable {
  private static final String PASSWORD = "of-no-value";
  private static final String TOKEN = "a-service-accounts-token";

  /** What Kubernetes projects into a pod. */
  final Map<String, String> files;

  private final HttpsServer server;

  ScaleApi(Path folder, String path, IntSupplier replicas) throws Exception {
    Path store = folder.resolve("api.p12");
    Path keytool = Release.jdkTool("keytool");
    Release.run(
        keytool,
        "-genkeypair",
        "-keyalg",
        "EC",
        "-dname",
        "CN=api",
        "-ext",
        "san=ip:127.0.0.1",
        "-keystore",
        store,
        "-storepass",
        PASSWORD);
    files =
        Map.of(
            "token",
            TOKEN,
            "ca.crt",
            Release.run(
                keytool, "-exportcert", "-rfc", "-keystore", store, "-storepass", PASSWORD));
    var keys = KeyManagerFactory.getInstance("PKIX");
    keys.init(KeyStore.getInstance(store.toFile(), PASSWORD.toCharArray()), PASSWORD.toCharArray());
    var tls = SSLContext.getInstance("TLS");
    tls.init(keys.getKeyManagers(), null, null);
    server = HttpsServer.create(new InetSocketAddress("127.0.0.1", 0), 0);
    server.setHttpsConfigurator(new HttpsConfigurator(tls));
    server.createContext(path, exchange -> answer(exchange, replicas.getAsInt()));
    server.start();
  }

  String url() {
    return "https://127.0.0.1:" + server.getAddress().getPort();
  }

  /** Kubernetes leaves out a zero. */
  private static void answer(HttpExchange exchange, int replicas) throws IOException {
    byte[] scale =
        """
        {
          "kind": "Scale",
          "spec": {
            %s
          },
          "status": {"replicas": 3}
        }
        """
            .formatted(replicas == 0 ? "" : "\"replicas\": " + replicas)
            .getBytes(UTF_8);
    try (exchange) {
      boolean isAllowed =
          ("Bearer " + TOKEN).equals(exchange.getRequestHeaders().getFirst("Authorization"));
      exchange.sendResponseHeaders(isAllowed ? 200 : 401, scale.length);
      exchange.getResponseBody().write(scale);
    }
  }

  @Override
  public void close() {
    server.stop(0);
  }
}
