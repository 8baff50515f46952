package dev.troupe.tidewire.training;

import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.zip.ZipFile;

/**
 * Initialises the classes that only a fault needs, before any code is compiled. Compiled code that
 * meets an uninitialised class is thrown away, which would hit the hottest methods in a recovery.
 */
public final class EarlyClasses {
  /** The layers below these have classes that load native code, or need optional libraries. */
  private static final Pattern OURS =
      Pattern.compile(
          "(dev/troupe/(?:tidewire/(?:chat|gateway|lease|membership|stays)|topics|names|log"
              + "|process/(?:runtime|spi|supervision)|cluster/(?:stream|remote|protocol))/.+"
              + "|dev/troupe/process/[^/]+)\\.class");

  private EarlyClasses() {}

  /** Without a cache it does nothing, since loading them all would take a second or two. */
  public static void initialiseIfCached() {
    if (ManagementFactory.getRuntimeMXBean().getInputArguments().stream()
        .anyMatch(option -> option.matches("-XX:AOT(Cache|CacheOutput)=.*"))) {
      for (String entry : System.getProperty("java.class.path").split(File.pathSeparator, -1)) {
        if (entry.endsWith(".jar")) {
          initialiseIn(entry);
        }
      }
    }
  }

  private static void initialiseIn(String jar) {
    try (var zip = new ZipFile(jar)) {
      zip.stream()
          .map(entry -> OURS.matcher(entry.getName()))
          .filter(Matcher::matches)
          .forEach(name -> initialise(name.group(1).replace('/', '.')));
    } catch (IOException failure) {
      throw new UncheckedIOException("Cannot read " + jar, failure);
    }
  }

  private static void initialise(String name) {
    try {
      Class.forName(name);
    } catch (ClassNotFoundException missing) {
      throw new IllegalStateException("The jars have changed under the server", missing);
    }
  }
}
