package dev.troupe.node.admin;

import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.json.JsonMapper;

/** The form of all answers. It is loaded at the first request, so it does not slow a start. */
public final class Json {
  /** Reads the answers of older and newer versions too. */
  public static final JsonMapper MAPPER =
      JsonMapper.builder().disable(DeserializationFeature.FAIL_ON_NULL_FOR_PRIMITIVES).build();

  private Json() {}
}
