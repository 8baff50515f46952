package dev.troupe.verify.fuzz;

import java.io.IOException;
import java.util.List;

/**
 * One way into a running node. The first byte of an input says how far the port is led by valid
 * bytes before it gets the rest, since no fuzzer would guess a handshake or a token.
 */
interface Port extends AutoCloseable {
  /** Valid inputs, for the fuzzer to start from. */
  List<byte[]> seeds();

  /** Sends one input, and waits until it has been dealt with. Throws if it has done harm. */
  void feed(int mode, byte[] bytes) throws IOException;

  /** Throws unless a well-behaved client is still served. */
  void checkHealth() throws IOException;

  @Override
  void close();

  /** An input, from its mode and its bytes. */
  static byte[] input(int mode, byte[] bytes) {
    byte[] input = new byte[1 + bytes.length];
    input[0] = (byte) mode;
    System.arraycopy(bytes, 0, input, 1, bytes.length);
    return input;
  }
}
