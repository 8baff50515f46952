package dev.troupe.cluster.stream;

/** The other end of a connection broke the protocol. The message completes "because ...". */
final class MalformedException extends RuntimeException {
  MalformedException(String message) {
    super(message);
  }
}
