package dev.troupe.tidewire.sdk;

import com.google.gson.JsonElement;
import org.jspecify.annotations.Nullable;

/**
 * What to post. It needs a text that is not empty, or data, or both.
 *
 * @param key a room publishes one post for each user and key. With null it is random
 */
public record Draft(@Nullable String text, @Nullable JsonElement data, @Nullable String key) {}
