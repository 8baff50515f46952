package dev.troupe.process.message;

/**
 * Marks one of the runtime's own messages that is not looked into, because it holds code or other
 * things that cannot be checked. It weighs a small constant and never leaves its node.
 */
public interface Opaque {}
