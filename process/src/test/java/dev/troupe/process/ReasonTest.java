package dev.troupe.process;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.URL;
import java.net.URLClassLoader;
import org.junit.jupiter.api.Test;

class ReasonTest {
  @Test
  void theConstantsAreSetEvenIfTheEnumIsUsedFirst() throws Exception {
    URL[] classes = {Reason.class.getProtectionDomain().getCodeSource().getLocation()};
    try (var fresh = new URLClassLoader(classes, ClassLoader.getPlatformClassLoader())) {
      Class.forName(Reason.Standard.class.getName(), true, fresh);
      assertThat(fresh.loadClass(Reason.class.getName()).getField("NORMAL").get(null)).isNotNull();
    }
  }
}
