package dev.troupe.tidewire.gateway;

import com.nimbusds.jose.KeySourceException;
import com.nimbusds.jose.jwk.JWK;
import com.nimbusds.jose.jwk.source.JWKSource;
import com.nimbusds.jose.jwk.source.JWKSourceBuilder;
import com.nimbusds.jose.proc.SecurityContext;
import com.nimbusds.jose.util.DefaultResourceRetriever;
import com.nimbusds.jose.util.Resource;
import com.nimbusds.jose.util.ResourceRetriever;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.net.MalformedURLException;
import java.net.URI;
import java.net.URL;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Fetches and caches the keys that an identity provider publishes. */
final class ProviderKeys {
  private static final Logger LOG = LoggerFactory.getLogger(ProviderKeys.class);
  private static final Set<String> LOOPBACK = Set.of("localhost", "127.0.0.1", "[::1]");
  private static final int TIMEOUT_MILLIS = 3000;

  /** A whole fetch ends before the checks that wait for it give up, so they get the last keys. */
  private static final int FETCH_MILLIS = 5000;

  private static final int MAX_BYTES = 1 << 20;
  private static final long CACHE_MILLIS = TimeUnit.MINUTES.toMillis(5);
  private static final long REFRESH_AHEAD_MILLIS = TimeUnit.MINUTES.toMillis(1);

  /** Anybody can name a key that is not known. That causes two fetches in this time at most. */
  private static final long RATE_LIMIT_MILLIS = 5000;

  /** While the provider is down, its last keys serve for so long. */
  private static final long OUTAGE_MILLIS = TimeUnit.DAYS.toMillis(1);

  private ProviderKeys() {}

  static JWKSource<SecurityContext> at(URI address) {
    var http = new DefaultResourceRetriever(TIMEOUT_MILLIS, TIMEOUT_MILLIS, MAX_BYTES);
    var isDown = new AtomicBoolean();
    var lastSkipped = new AtomicReference<List<String>>(List.of());
    ResourceRetriever retriever =
        url -> {
          UsableKeys usable = UsableKeys.in(fetch(http, url));
          isDown.set(false);
          List<String> skipped = usable.skipped();
          if (!skipped.equals(lastSkipped.getAndSet(skipped)) && !skipped.isEmpty()) {
            LOG.warn("These keys of {} cannot be used, and are skipped: {}", address, skipped);
          }
          return new Resource(usable.keys().toString(), "application/json");
        };
    JWKSource<SecurityContext> cached = cached(address, retriever, () -> isDown.set(true));
    return (selector, context) -> {
      List<JWK> keys = cached.get(selector, context);
      if (keys.isEmpty() && isDown.get()) {
        throw new KeySourceException("The key may be newer than the last that were fetched");
      }
      return keys;
    };
  }

  /** The library's timeouts hold only for each read. Interrupting a virtual thread ends that. */
  private static String fetch(ResourceRetriever http, URL url) throws IOException {
    var fetch = new FutureTask<>(() -> http.retrieveResource(url).getContent());
    Thread.startVirtualThread(fetch);
    try {
      return fetch.get(FETCH_MILLIS, TimeUnit.MILLISECONDS);
    } catch (ExecutionException failure) {
      throw new IOException(failure.getCause());
    } catch (TimeoutException _) {
      throw new IOException("Its answer has not ended after " + FETCH_MILLIS + " ms");
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException();
    } finally {
      fetch.cancel(true);
    }
  }

  private static JWKSource<SecurityContext> cached(
      URI address, ResourceRetriever retriever, Runnable onOutage) {
    return JWKSourceBuilder.<SecurityContext>create(secure(address), retriever)
        .cache(CACHE_MILLIS, FETCH_MILLIS + 1000)
        // The library's own thread would keep the JVM from exiting.
        .refreshAheadCache(
            REFRESH_AHEAD_MILLIS,
            null,
            Executors.newVirtualThreadPerTaskExecutor(),
            false,
            null,
            false)
        .rateLimited(RATE_LIMIT_MILLIS)
        .outageTolerant(
            OUTAGE_MILLIS,
            _ -> {
              onOutage.run();
              LOG.warn("Cannot get keys from {}, so its last ones are used", address);
            })
        .healthReporting(
            report -> {
              if (report.getException() instanceof Exception failure) {
                LOG.warn(
                    "Cannot get keys from {}, so nobody can sign in: {}",
                    address,
                    failure.toString());
              }
            })
        .build();
  }

  /** Whoever can change the keys on their way can sign in as anybody. */
  private static URL secure(URI address) {
    String problem =
        "The address of a key set must be https://, or http:// on loopback: " + address;
    String host = StrictHosts.of(address);
    if (host == null
        || !("https".equals(address.getScheme())
            || ("http".equals(address.getScheme()) && LOOPBACK.contains(host)))) {
      throw new IllegalArgumentException(problem);
    }
    try {
      return address.toURL();
    } catch (MalformedURLException failure) {
      throw new IllegalArgumentException(problem, failure);
    }
  }
}
