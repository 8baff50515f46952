/**
 * What Troupe's other modules know of a node's processes. Nothing here depends on the runtime.
 *
 * <p>They extend {@link Destination}, {@link AnyPid}, {@link Watch} and {@link Attachment}, and ask
 * {@link Caller} which process is running. Each class takes the narrowest view of the engine that
 * serves it. For most, that is {@link TaskEngine}.
 */
package dev.troupe.process.spi;
