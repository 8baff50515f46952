package dev.troupe.tidewire.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.troupe.cluster.text.TextFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads the secret that signs tokens, or the server API's key. */
final class SecretFile {
  private static final Logger LOG = LoggerFactory.getLogger(SecretFile.class);
  private static final int MIN_SECRET_BYTES = 32;
  private static final String ADVICE =
      "Make one with: umask 077; head -c 32 /dev/urandom | base64 > ";

  private SecretFile() {}

  /**
   * The file's text, without the white space around it.
   *
   * @throws IllegalArgumentException if it cannot be read, or is too short
   */
  static byte[] read(Path file) {
    byte[] secret;
    try {
      secret = TextFile.read(file).strip().getBytes(UTF_8);
    } catch (IOException failure) {
      throw new IllegalArgumentException(
          "Cannot read a secret (" + failure + "). " + ADVICE + file, failure);
    }
    if (secret.length < MIN_SECRET_BYTES) {
      throw new IllegalArgumentException(
          "A secret has at least " + MIN_SECRET_BYTES + " characters. " + ADVICE + file);
    }
    keepFromOthers(file);
    return secret;
  }

  /** Whoever reads the secret can act as anybody. Sharing it with a group may be intended. */
  private static void keepFromOthers(Path file) {
    try {
      var permissions = Files.getPosixFilePermissions(file);
      if (permissions.contains(PosixFilePermission.OTHERS_READ)) {
        LOG.warn("Every user of this machine could read {}, so it is made its owner's alone", file);
        Files.setPosixFilePermissions(file, PosixFilePermissions.fromString("rw-------"));
      }
    } catch (IOException denied) {
      LOG.warn("That has failed ({}). Run: chmod 600 {}", denied.toString(), file);
    } catch (UnsupportedOperationException _) {
      // This file system has no such permissions.
    }
  }
}
