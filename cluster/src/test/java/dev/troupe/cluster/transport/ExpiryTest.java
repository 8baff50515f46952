package dev.troupe.cluster.transport;

import static dev.troupe.cluster.transport.SocketNodes.until;
import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.cluster.security.CertificateAuthority;
import dev.troupe.cluster.security.Pem;
import dev.troupe.cluster.security.Security;
import dev.troupe.cluster.transport.SocketNodes.Node;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Date;
import javax.net.ssl.SSLContext;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509CertificateHolder;
import org.bouncycastle.openssl.jcajce.JcaPEMWriter;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** C757. The nodes trust a second authority, which has made a guest's certificate. */
class ExpiryTest {
  @AutoClose private final Warnings warnings = new Warnings();
  @AutoClose private final SocketNodes nodes;
  private final Security.MutualTls ours;
  private final Security.MutualTls guest;

  ExpiryTest(@TempDir Path folder, @TempDir Path second) throws IOException {
    nodes = new SocketNodes(folder);
    ours = (Security.MutualTls) nodes.tls();
    guest = CertificateAuthority.create(second, "second").issue("guest", second);
  }

  @Test
  void anAuthorityThatHasExpiredAdmitsNobody() throws Exception {
    append(ours.authority(), endingAt(Instant.now().minusSeconds(60), guest.authority()));
    append(guest.authority(), Files.readString(ours.authority()));
    Node a = nodes.start("a");

    nodes.start("guest", guest).keep(a);

    until(() -> !warnings.of("a").isEmpty() || !a.recorder().to("guest").isEmpty());
    assertThat(a.recorder().to("guest")).isEmpty();
    assertThat(warnings.of("a").toString()).contains("out of date");
  }

  @Test
  void aCertificateEndsWithItsAuthority() throws Exception {
    Instant soon = Instant.now().plusSeconds(3600).truncatedTo(ChronoUnit.SECONDS);
    Files.writeString(guest.authority(), endingAt(soon, guest.authority()));

    assertThat(new Tls(guest).expiry).isEqualTo(soon);
  }

  @Test
  void aSessionIsNotResumedOnceItsCertificateHasExpired() throws Exception {
    append(ours.authority(), Files.readString(guest.authority()));
    Node a = nodes.start("a");
    Instant end = Instant.now().plusSeconds(6);
    Files.writeString(guest.certificate(), endingAt(end, guest.certificate()));
    var client =
        (JdkSslContext)
            SslContextBuilder.forClient()
                .sslProvider(SslProvider.JDK)
                .keyManager(Pem.readKey(guest.key()), Pem.readCertificates(guest.certificate()))
                .trustManager(Pem.readCertificates(ours.authority()))
                .build();
    talkNonsenseTo(a, client.context());
    until(() -> warnings.of("a").toString().contains("does not speak Troupe's protocol"));

    until(() -> Instant.now().isAfter(end));
    talkNonsenseTo(a, client.context());

    until(() -> warnings.of("a").toString().contains("out of date"));
  }

  private static void talkNonsenseTo(Node node, SSLContext client) {
    var address = node.address();
    try (var socket = client.getSocketFactory().createSocket(address.host(), address.port())) {
      socket.setSoTimeout(8_000);
      socket.getOutputStream().write("GET / HTTP/1.1\r\n\r\n".getBytes(US_ASCII));
      socket.getInputStream().readAllBytes();
    } catch (IOException _) {
      // The node closes it in any case, and its log tells why.
    }
  }

  /** A certificate of the second authority, signed again with another end. */
  private String endingAt(Instant end, Path certificate) throws Exception {
    var old = new JcaX509CertificateHolder(Pem.readCertificates(certificate).getFirst());
    var draft =
        new X509v3CertificateBuilder(
            old.getIssuer(),
            old.getSerialNumber(),
            old.getNotBefore(),
            Date.from(end),
            old.getSubject(),
            old.getSubjectPublicKeyInfo());
    for (var id : old.getExtensions().getExtensionOIDs()) {
      draft.addExtension(old.getExtension(id));
    }
    var key = Pem.readKey(guest.authority().resolveSibling("ca.key"));
    var text = new StringWriter();
    try (var pem = new JcaPEMWriter(text)) {
      pem.writeObject(draft.build(new JcaContentSignerBuilder("SHA256withECDSA").build(key)));
    }
    return text.toString();
  }

  private static void append(Path file, String text) throws IOException {
    Files.writeString(file, text, StandardOpenOption.APPEND);
  }
}
