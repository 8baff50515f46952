package dev.troupe.tidewire.command;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.LoggerContext;
import ch.qos.logback.classic.joran.JoranConfigurator;
import ch.qos.logback.classic.util.LogbackMDCAdapter;
import ch.qos.logback.core.OutputStreamAppender;
import ch.qos.logback.core.joran.spi.JoranException;
import java.io.ByteArrayOutputStream;
import org.junit.jupiter.api.Test;

/** W789. */
class LogFormatTest {
  @Test
  void aUsersTextNeitherBeginsALineNorControlsATerminal() throws JoranException {
    var context = new LoggerContext();
    context.setMDCAdapter(new LogbackMDCAdapter());
    var configurator = new JoranConfigurator();
    configurator.setContext(context);
    configurator.doConfigure(Tidewire.class.getResource("logback.xml"));
    Logger root = context.getLogger(Logger.ROOT_LOGGER_NAME);
    var log = new ByteArrayOutputStream();
    ((OutputStreamAppender<?>) root.getAppender("stderr")).setOutputStream(log);
    String text = "a\nforged\u001b[2J\rb";

    root.error(text, new IllegalStateException(text));
    root.info("next");

    assertThat(log.toString(UTF_8).lines().filter(line -> !line.startsWith("  "))).hasSize(2);
    assertThat(log.toString(UTF_8).lines().filter("  forged?[2J?b"::equals)).hasSize(2);
    assertThat(log.toString(UTF_8)).contains("\tat ").endsWith("ROOT: next\n");
  }
}
