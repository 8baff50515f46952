package dev.troupe.topics.log;

import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.topics.Key;
import org.junit.jupiter.api.Test;

class KeyHashTest {
  /** Otherwise a retry across an upgrade would be published twice. */
  @Test
  void theHashesThatDurableTopicsHaveStoredStayTheSame() {
    assertThat(KeyHash.of(new Key("user-123456", "3f9c2a71-000123"), 42))
        .isEqualTo(6858071472389268161L);
    assertThat(KeyHash.of(new Key("é😀", "1234"), -1)).isEqualTo(-5779802125224874774L);
  }
}
