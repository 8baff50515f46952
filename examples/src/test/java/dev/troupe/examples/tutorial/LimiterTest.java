package dev.troupe.examples.tutorial;

import dev.troupe.examples.tutorial.Limiter.Take;
import dev.troupe.process.testing.Probe;
import dev.troupe.process.testing.Testbed;
import dev.troupe.process.testing.TestbedExtension;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

@ExtendWith(TestbedExtension.class)
class LimiterTest {
  @Test
  void refillsAfterAMinute(Testbed testbed, Probe<Boolean> client) {
    var limiter = testbed.start(new Limiter());

    limiter.send(new Take(10, client.pid()));
    limiter.send(new Take(1, client.pid()));
    client.expect(true, false);

    testbed.advance(Duration.ofMinutes(1));
    limiter.send(new Take(1, client.pid()));
    client.expect(true);
  }
}
