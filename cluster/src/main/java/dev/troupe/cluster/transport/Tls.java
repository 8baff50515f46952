package dev.troupe.cluster.transport;

import dev.troupe.cluster.security.Chains;
import dev.troupe.cluster.security.Pem;
import dev.troupe.cluster.security.Security;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.NotSslRecordException;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.security.cert.CertificateException;
import java.security.cert.CertificateExpiredException;
import java.security.cert.CertificateNotYetValidException;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.Executor;
import javax.net.ssl.SNIHostName;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLParameters;

/** Mutual TLS 1.3 for one node's connections. */
final class Tls {
  private static final List<String> CIPHERS =
      List.of("TLS_AES_128_GCM_SHA256", "TLS_AES_256_GCM_SHA384");
  private static final int CLOSE_TIMEOUT_MILLIS = 500;
  private static final int REHEARSAL_ROUNDS = 20;

  /** When other nodes cease to accept the certificate. */
  final Instant expiry;

  private final List<X509Certificate> trusted;
  private final SslContext server;
  private final SslContext client;

  /** What this node's hellos carry as their server name. See {@link #hasHint}. */
  private final SNIHostName ownHint;

  private final List<ByteBuf> knownHints;

  /** Throws, with advice, unless two nodes with these files would accept each other. */
  Tls(Security.MutualTls files) throws IOException {
    trusted = Pem.readCertificates(files.authority());
    var chain = Pem.readCertificates(files.certificate());
    var key = Pem.readKey(files.key());
    Instant ownEnd = Chains.expiry(chain, trusted);
    expiry = Chains.endOfAuthority(chain, trusted).filter(ownEnd::isAfter).orElse(ownEnd);
    var issuer = chain.getLast().getIssuerX500Principal();
    ownHint =
        hintOf(
            trusted.stream()
                .filter(authority -> authority.getSubjectX500Principal().equals(issuer))
                .findFirst()
                .orElse(trusted.getFirst()));
    knownHints =
        trusted.stream().map(each -> Unpooled.wrappedBuffer(hintOf(each).getEncoded())).toList();
    try {
      server =
          build(SslContextBuilder.forServer(key, chain).clientAuth(ClientAuth.REQUIRE), trusted);
      client = build(SslContextBuilder.forClient().keyManager(key, chain), trusted);
      rehearse();
    } catch (SSLException failure) {
      throw new IOException(
          ("other nodes would not accept %s with the key %s. The key must be the certificate's, and"
                  + " the certificate signed by %s, in date, and valid for clients and servers (%s)")
              .formatted(files.certificate(), files.key(), files.authority(), failure.getMessage()),
          failure);
    }
  }

  /** A certificate's signature is as good as random, and a node never sends its authority's. */
  private static SNIHostName hintOf(X509Certificate authority) {
    return new SNIHostName(UUID.nameUUIDFromBytes(authority.getSignature()) + ".troupe.invalid");
  }

  /**
   * Whether the first bytes of a connection carry a name that only somebody who has the authority's
   * certificate can know, or who has overheard a node. It proves nothing, and lets nobody in. It
   * only tells, before any costly work, whose handshake to do first.
   */
  boolean hasHint(ByteBuf firstBytes) {
    return knownHints.stream().anyMatch(hint -> ByteBufUtil.indexOf(hint, firstBytes) >= 0);
  }

  private static SslContext build(SslContextBuilder builder, List<X509Certificate> trusted)
      throws SSLException {
    return builder
        .sslProvider(SslProvider.JDK)
        .protocols("TLSv1.3")
        .ciphers(CIPHERS)
        .trustManager(trusted)
        // Nodes move between addresses; the authority's signature is what makes a member.
        .endpointIdentificationAlgorithm(null)
        .build();
  }

  /**
   * Shakes hands with itself in memory. Besides checking the files, this loads the classes of TLS
   * before the network's thread has deadlines to keep.
   */
  private void rehearse() throws SSLException {
    SSLEngine dialing = client.newEngine(ByteBufAllocator.DEFAULT);
    SSLEngine accepting = server.newEngine(ByteBufAllocator.DEFAULT);
    ByteBuffer there = ByteBuffer.allocate(1 << 17);
    ByteBuffer back = ByteBuffer.allocate(1 << 17);
    for (int round = 0; round < REHEARSAL_ROUNDS; round++) {
      pass(dialing, there, accepting);
      pass(accepting, back, dialing);
    }
    requireInDate(accepting);
  }

  /** For an engine whose handshake is complete. See {@link Chains#requireInDate}. */
  void requireInDate(SSLEngine engine) throws SSLException {
    try {
      Chains.requireInDate(engine.getSession().getPeerCertificates(), trusted);
    } catch (GeneralSecurityException failure) {
      var expired = new CertificateExpiredException("it or its authority has expired");
      throw new SSLException(expired.getMessage(), expired.initCause(failure));
    }
  }

  private static void pass(SSLEngine from, ByteBuffer wire, SSLEngine to) throws SSLException {
    from.wrap(ByteBuffer.allocate(1), wire);
    to.unwrap(wire.flip(), ByteBuffer.allocate(to.getSession().getApplicationBufferSize()));
    wire.compact();
    for (Runnable task = to.getDelegatedTask(); task != null; task = to.getDelegatedTask()) {
      task.run();
    }
  }

  /** A handshake's arithmetic runs on {@code helper}. */
  SslHandler newHandler(boolean dialed, ByteBufAllocator allocator, Executor helper) {
    SslHandler handler =
        new SslHandler((dialed ? client : server).newEngine(allocator), helper) {
          @Override
          public void exceptionCaught(ChannelHandlerContext context, Throwable failure)
              throws Exception {
            // A task may fail after its connection has closed, and Netty would log a stack trace.
            if (context.channel().isOpen()) {
              super.exceptionCaught(context, failure);
            }
          }
        };
    if (dialed) {
      SSLParameters parameters = handler.engine().getSSLParameters();
      parameters.setServerNames(List.of(ownHint));
      handler.engine().setSSLParameters(parameters);
    }
    handler.setHandshakeTimeoutMillis(0); // The stream protocol's deadline covers it.
    handler.setCloseNotifyFlushTimeoutMillis(CLOSE_TIMEOUT_MILLIS);
    return handler;
  }

  /**
   * Whether the other side merely gave up during the handshake, as a dialer does after a pause or
   * once another connection has won. Then either the socket broke, or it said goodbye. The JDK
   * takes a goodbye from a side that has no keys yet for an "unexpected exception".
   */
  static boolean isAbandonment(SSLException failure) {
    Throwable cause = failure.getCause();
    if (cause instanceof SSLException inner) {
      return isAbandonment(inner);
    }
    String words = failure.getMessage() + " " + cause;
    return cause instanceof IOException
        || words.contains("user_canceled")
        || words.contains("close_notify");
  }

  /** Says what went wrong in an operator's words. */
  static String explain(SSLException failure) {
    if (failure instanceof NotSslRecordException) {
      return "it does not speak TLS; is it set to plaintext, or no Troupe node at all?";
    }
    boolean untrusted = false;
    for (Throwable cause = failure; cause != null; cause = cause.getCause()) {
      if (cause instanceof CertificateExpiredException
          || cause instanceof CertificateNotYetValidException) {
        return "its certificate is out of date (" + cause.getMessage() + ")";
      }
      untrusted |= cause instanceof CertificateException;
    }
    String message = String.valueOf(failure.getMessage());
    if (untrusted) {
      return "its certificate is not signed by this cluster's authority";
    } else if (message.contains("Empty client certificate chain")) {
      return "it showed no certificate from this cluster's authority";
    } else if (message.contains("Received fatal alert") && message.contains("certificate")) {
      return "it does not accept this node's certificate (" + message + ")";
    }
    return "TLS failed (" + message + ")";
  }
}
