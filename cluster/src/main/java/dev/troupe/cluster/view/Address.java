package dev.troupe.cluster.view;

/** Where a node listens. The host is a literal address or a DNS name. */
public record Address(String host, int port) {
  /** Reads {@code host:port}. */
  public static Address parse(String text) {
    int colon = text.lastIndexOf(':');
    String digits = text.substring(colon + 1);
    if (colon < 1
        || !text.substring(0, colon).matches("[^\\s/,=@]+")
        || !digits.matches("[0-9]{1,5}")
        || Integer.parseInt(digits) > 65_535) {
      throw new IllegalArgumentException("'" + text + "' is not an address; write host:port");
    }
    return new Address(text.substring(0, colon), Integer.parseInt(digits));
  }

  @Override
  public String toString() {
    return host + ":" + port;
  }
}
