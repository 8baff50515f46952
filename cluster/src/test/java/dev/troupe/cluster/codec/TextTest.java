package dev.troupe.cluster.codec;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TextTest {
  private final Codec codec = new Codec();

  @ParameterizedTest
  @ValueSource(ints = {0, 0x7F, 0x80, 0xFF, 0x100, 0x141, 0xD800, 0x1F600})
  void oneUnusualCharacterSurvivesAtAnyPlaceInATextOfAnyLength(int codePoint) {
    for (int length = 0; length < 70; length++) {
      for (int place = 0; place <= length; place++) {
        String text =
            "a".repeat(place) + Character.toString(codePoint) + "b".repeat(length - place);
        byte[] bytes = codec.encode(text);

        assertThat(codec.decode(bytes, String.class)).isEqualTo(text);
        if (codePoint != 0xD800) {
          assertThat(bytes).endsWith(text.getBytes(UTF_8));
        }
      }
    }
  }
}
