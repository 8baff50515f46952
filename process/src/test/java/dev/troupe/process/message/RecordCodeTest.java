package dev.troupe.process.message;

import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.process.NodeId;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;

class RecordCodeTest {
  record Plain(long number, String text, List<String> parts) {
    Plain() {
      this(System.nanoTime(), "", List.of());
    }

    @Override
    public String toString() {
      return text + number;
    }
  }

  record Checked(String name, int limit, List<String> parts) {
    Checked {
      Objects.requireNonNull(name, "name");
      parts = List.copyOf(parts);
      if (name.isBlank() || parts.size() > limit + 1) {
        throw new IllegalArgumentException(name + " has over " + limit + " parts");
      }
    }
  }

  record Looping(long rounds) {
    Looping {
      while (rounds > 0) {
        rounds = rounds - 1;
      }
    }
  }

  record Calling(String text) {
    Calling {
      text = text.replaceAll("(a+)+b", "");
    }
  }

  record Shown(String text) {
    @Override
    public String text() {
      return text.strip();
    }
  }

  record Compared(String text) {
    @Override
    public final boolean equals(Object other) {
      return other instanceof Compared;
    }

    @Override
    public final int hashCode() {
      return 0;
    }
  }

  @Test
  void aRecordIsPlainIfNothingThatDecodingCallsCanTakeLong() {
    assertThat(RecordCode.of(Plain.class)).isEqualTo(new RecordCode(true, true, true));
    assertThat(RecordCode.of(Checked.class)).isEqualTo(new RecordCode(true, true, false));
    assertThat(RecordCode.of(Looping.class)).isEqualTo(new RecordCode(true, false, false));
    assertThat(RecordCode.of(Calling.class)).isEqualTo(new RecordCode(true, false, false));
    assertThat(RecordCode.of(Shown.class)).isEqualTo(new RecordCode(true, false, true));
    assertThat(RecordCode.of(Compared.class)).isEqualTo(new RecordCode(false, false, true));
  }

  @Test
  void aNodeIdIsPlainAlthoughItsMethodsAreWrittenOut() {
    assertThat(RecordCode.of(NodeId.class).isPlain()).isTrue();
  }
}
