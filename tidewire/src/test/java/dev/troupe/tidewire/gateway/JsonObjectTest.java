package dev.troupe.tidewire.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.json.JsonMapper;

class JsonObjectTest {
  private static final String AWKWARD = "a\"\\/\n\0\u001f\u007fé\u2028\ud83d\ude00";

  /** W340. Some of the texts have half of a surrogate pair. */
  @Test
  void aParserGetsBackWhatWasPut() {
    var random = new SplittableRandom(1);
    for (int round = 0; round < 2000; round++) {
      var letters = new StringBuilder();
      random.ints(round % 9, 0, AWKWARD.length()).forEach(at -> letters.append(AWKWARD.charAt(at)));
      String text = letters.toString();

      byte[] json =
          new JsonObject()
              .put("text", text)
              .put("number", round)
              .put("flag", true)
              .putJson("data", "[1]")
              .putTexts("none", List.of())
              .putTexts("texts", List.of(text, ""))
              .putObjects("objects", List.of(new JsonObject(), new JsonObject().put("in", text)))
              .toBytes();

      assertThat(JsonMapper.shared().readValue(json, Object.class))
          .isEqualTo(
              Map.of(
                  "text", text,
                  "number", round,
                  "flag", true,
                  "data", List.of(1),
                  "none", List.of(),
                  "texts", List.of(text, ""),
                  "objects", List.of(Map.of(), Map.of("in", text))));
    }
  }
}
