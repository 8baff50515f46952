package dev.troupe.tidewire.client;

import dev.troupe.tidewire.chat.Client;
import dev.troupe.tidewire.chat.Request;

/** What is spoken over a WebSocket: the gateway's JSON, or a peer's protocol for comparison. */
public interface Protocol {
  /** One connection's conversation. It signs in as soon as the socket is open. */
  interface Conversation {
    /** The socket is open. */
    void begin(WebSocket socket);

    /** Tells the client what a message from the server means. */
    void onMessage(byte[] message) throws Exception;

    /** Sends a request, from any thread, once the client has been told that it is signed in. */
    void send(Request request);
  }

  /** A conversation for {@code client}, which is told of events and notices as by a session. */
  Conversation converse(Client client);
}
