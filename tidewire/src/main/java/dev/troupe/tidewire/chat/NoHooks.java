package dev.troupe.tidewire.chat;

/** A room that sees these spares itself a callback for each durable post. */
record NoHooks() implements Hooks {}
