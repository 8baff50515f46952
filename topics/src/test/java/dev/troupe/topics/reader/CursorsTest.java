package dev.troupe.topics.reader;

import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.topics.From;
import java.util.HashMap;
import java.util.Random;
import org.junit.jupiter.api.Test;

class CursorsTest {
  @Test
  void theyAgreeWithAMapAsTheyGrowAndShrink() {
    var random = new Random(1);
    var cursors = new Cursors() {};
    var model = new HashMap<String, Cursor>();
    for (int step = 0; step < 6_000; step++) {
      // "Aa" and "BB" have one hash, so eight names share each.
      String suffix = Integer.toBinaryString(8 + random.nextInt(8));
      String topic = "r" + random.nextInt(8) + suffix.replace("0", "Aa").replace("1", "BB");
      assertThat(cursors.cursorOf(topic)).isSameAs(model.get(topic));
      if (step / 1_000 % 2 == 1) {
        cursors.removeCursor(topic);
        model.remove(topic);
      } else if (!model.containsKey(topic)) {
        var cursor = new Cursor(topic, From.now());
        cursors.addCursor(cursor);
        model.put(topic, cursor);
      }
      assertThat(cursors.cursors()).hasSize(model.size()).containsAll(model.values());
    }
  }
}
