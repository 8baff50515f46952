package dev.troupe.process.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class StackHeadroomTest {
  private int deepestChecked;
  private int deepest;

  @Test
  void failsLongBeforeTheStackIsFullEvenOnceCompiled() {
    for (int round = 0; round < 2000; round++) {
      try {
        descend(0, true);
      } catch (StackOverflowError expected) {
        // An interpreted frame of descend() is under 200 bytes. An empty check leaves room for 3.
        assertThat(deepest - deepestChecked).as("round %d", round).isGreaterThan(80);
      }
    }
  }

  private void descend(int depth, boolean checking) {
    deepest = depth;
    boolean stillChecking = checking;
    if (checking) {
      try {
        StackHeadroom.require();
        deepestChecked = depth;
      } catch (StackOverflowError refused) {
        stillChecking = false;
      }
    }
    if (depth >= 0) {
      descend(depth + 1, stillChecking);
    }
  }
}
