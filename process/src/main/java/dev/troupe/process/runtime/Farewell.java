package dev.troupe.process.runtime;

import dev.troupe.process.spi.AnyPid;
import dev.troupe.process.spi.Observed;

/** The reply of {@code stopAndReply}, which has been checked and weighs {@code bytes}. */
record Farewell<R>(AnyPid<R> caller, R reply, int bytes) {
  /** Sends it in the turn of the process that stops. */
  void send() {
    caller.send(reply);
  }

  /** Throws now what a send would throw, and returns a send that needs no turn. */
  Runnable sendLater(Process<?> sender) {
    R message = Observed.outgoing(sender.engine.observer(), reply);
    caller.requireSendable(message);
    return () -> caller.deliverFrom(sender.number, message, bytes);
  }
}
