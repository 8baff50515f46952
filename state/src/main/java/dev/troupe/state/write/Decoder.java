package dev.troupe.state.write;

import dev.troupe.process.Bytes;
import dev.troupe.state.fact.Fence;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * How this node reads the elements and keys of one type of collection.
 *
 * @param fingerprint that of the code which does so, if it may change them and is known in full
 * @param search for the other spellings of a fence's scope
 */
public record Decoder(
    String type,
    CompletableFuture<Optional<Bytes>> fingerprint,
    Function<Fence, SpellingSearch> search) {}
