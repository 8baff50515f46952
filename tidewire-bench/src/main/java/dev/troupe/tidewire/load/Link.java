package dev.troupe.tidewire.load;

import dev.troupe.process.Pid;
import dev.troupe.process.Processes;
import dev.troupe.tidewire.chat.Request;
import dev.troupe.tidewire.chat.SessionMessage;

/** The way from a client to one of its sessions: a pid, or a socket. */
interface Link {
  void send(Request request);

  /** Returns false, and does not send, if the session is known to be too far behind. */
  boolean offer(Request request);

  /** Whether an answer can still come. */
  boolean isOpen();

  /** To a session in this JVM. */
  record Local(Processes processes, Pid<SessionMessage> session) implements Link {
    @Override
    public void send(Request request) {
      session.send(request);
    }

    @Override
    public boolean offer(Request request) {
      return session.offer(request);
    }

    @Override
    public boolean isOpen() {
      return processes.isAlive(session);
    }
  }
}
