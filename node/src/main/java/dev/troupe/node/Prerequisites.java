package dev.troupe.node;

import dev.troupe.node.settings.Settings;
import io.netty.util.Version;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;

/** Refuses a runtime or a class path on which a node would fail later, for no clear reason. */
final class Prerequisites {
  static final String TESTED_NETTY = "4.2.21.Final";

  private static final List<String> NETTY_ARTIFACTS =
      List.of(
          "netty-common",
          "netty-buffer",
          "netty-transport",
          "netty-handler",
          "netty-codec-http",
          "netty-transport-classes-epoll");
  private static final List<String> JDK_MODULES = List.of("jdk.jfr", "jdk.management");

  private Prerequisites() {}

  static void check(Settings settings) {
    checkModules(name -> ModuleLayer.boot().findModule(name).isPresent());
    if (settings.network().isPresent() || settings.admin().isPresent()) {
      var versions = new TreeMap<String, String>();
      Version.identify(Version.class.getClassLoader())
          .forEach((artifact, version) -> versions.put(artifact, version.artifactVersion()));
      checkNetty(versions);
    }
  }

  static void checkModules(Predicate<String> isPresent) {
    List<String> missing = JDK_MODULES.stream().filter(isPresent.negate()).toList();
    if (!missing.isEmpty()) {
      throw new IllegalArgumentException(
          "This Java runtime lacks modules that a node needs. Make it with --add-modules "
              + String.join(",", missing));
    }
  }

  static void checkNetty(Map<String, String> versions) {
    versions.forEach(
        (artifact, version) -> {
          if (version.matches("4\\.[01]\\..*") && NETTY_ARTIFACTS.contains(artifact)) {
            throw new IllegalArgumentException(
                ("Troupe needs Netty 4.2, and the class path has %s %s. Import io.netty:netty-bom:%s;"
                        + " or, under Spring Boot 3, set the build's property netty.version to that")
                    .formatted(artifact, version, TESTED_NETTY));
          }
        });
  }
}
