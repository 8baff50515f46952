package dev.troupe.cluster.security;

import java.nio.file.Path;

/** How a node's connections are protected. All nodes of a cluster must choose alike. */
public sealed interface Security {
  /**
   * TLS 1.3, in which both ends show a certificate. Whoever holds one from the authority is trusted
   * as a node, under any name and address. The files are PEM.
   *
   * @param authority the certificates to trust; several, while one replaces another
   * @param certificate this node's, followed by any intermediate ones
   * @param key this node's private key, not encrypted
   */
  record MutualTls(Path authority, Path certificate, Path key) implements Security {}

  /** None: whoever reaches the port can join the cluster and send to any process. */
  record Plaintext() implements Security {}
}
