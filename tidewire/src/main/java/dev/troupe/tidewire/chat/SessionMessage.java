package dev.troupe.tidewire.chat;

/** All that a session accepts. A client sends it {@link Request}s only. */
public sealed interface SessionMessage permits Request, SessionMessage.Internal {
  /** From the session itself, or from another part of the chat. */
  non-sealed interface Internal extends SessionMessage {}
}
