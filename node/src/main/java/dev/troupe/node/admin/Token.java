package dev.troupe.node.admin;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.troupe.cluster.text.TextFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.MessageDigest;
import java.security.SecureRandom;
import java.util.HexFormat;
import org.jspecify.annotations.Nullable;

/** A secret that is kept in a file, and shown as {@code Authorization: Bearer}. */
public final class Token {
  /** What a request without the right one is told. */
  public static final String REFUSAL =
      "The token is missing or wrong. It is in the node's 'admin.token'";

  private static final int RANDOM_BYTES = 32;
  private static final String SCHEME = "Bearer ";

  private final String text;

  private Token(String text) {
    this.text = text;
  }

  /** A fresh one. */
  public static Token generate() {
    byte[] random = new byte[RANDOM_BYTES];
    new SecureRandom().nextBytes(random);
    return new Token(HexFormat.of().formatHex(random));
  }

  /** Refuses one that is short enough to be guessed. */
  public static Token read(Path file) throws IOException {
    String text = TextFile.read(file).strip();
    if (!text.matches("[A-Za-z0-9._~+/=-]{32,512}")) {
      throw new IOException(
          file + " holds no token. Make one with 'head -c 32 /dev/urandom | base64'");
    }
    return new Token(text);
  }

  /** Makes a new file that only its owner can read. */
  public void write(Path file) throws IOException {
    if (file.getFileSystem().supportedFileAttributeViews().contains("posix")) {
      Files.createFile(
          file, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
    }
    Files.writeString(file, text + "\n");
  }

  /** The secret itself. */
  public String reveal() {
    return text;
  }

  /** Takes as long whatever token the header has. */
  boolean isShownIn(@Nullable String header) {
    return header != null
        && header.regionMatches(true, 0, SCHEME, 0, SCHEME.length())
        && MessageDigest.isEqual(
            text.getBytes(UTF_8), header.substring(SCHEME.length()).strip().getBytes(UTF_8));
  }
}
