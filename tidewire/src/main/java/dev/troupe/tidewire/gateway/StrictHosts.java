package dev.troupe.tidewire.gateway;

import java.net.URI;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Java's HTTP client and its TLS take fewer host names than DNS does. */
final class StrictHosts {
  private static final Pattern ODD = Pattern.compile("[^A-Za-z0-9.:-]");

  private StrictHosts() {}

  /** The host, or null if there is none. It throws if one of its characters is the obstacle. */
  static @Nullable String of(URI address) {
    if (address.getHost() == null && address.getRawAuthority() instanceof String authority) {
      String host = authority.substring(authority.lastIndexOf('@') + 1);
      Matcher odd = ODD.matcher(host);
      if (odd.find()) {
        throw new IllegalArgumentException(
            "Java cannot call %s over HTTP, because of the '%s'. Give that host another name too"
                .formatted(host, odd.group()));
      }
    }
    return address.getHost();
  }
}
