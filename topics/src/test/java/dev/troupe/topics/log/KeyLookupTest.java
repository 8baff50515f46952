package dev.troupe.topics.log;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class KeyLookupTest {
  @Test
  void keysThatDifferInOneBitAreToldApart() {
    long key = 0x9E3779B97F4A7C15L;
    var index = new KeyTable();
    for (int bit = 0; bit < Long.SIZE; bit++) {
      assertThat(index.find(key ^ (1L << bit))).isZero();
      index.add(key ^ (1L << bit), 100 + bit, 0);
    }

    assertThat(index.find(key)).isZero();
    for (int bit = 0; bit < Long.SIZE; bit++) {
      assertThat(index.find(key ^ (1L << bit))).isEqualTo(100 + bit);
    }
    index.add(key ^ 1, 100 + Long.SIZE, 0);
    assertThat(index.find(key ^ 1)).isEqualTo(100 + Long.SIZE);
  }
}
