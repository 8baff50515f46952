package dev.troupe.names.route;

import java.util.concurrent.CompletableFuture;

/**
 * The last sends of a kept process to one name, behind which those of its successor must stay.
 *
 * @param gone completes on a worker, once they have all left or been dropped
 */
public record Place(String receiver, CompletableFuture<?> gone) {}
