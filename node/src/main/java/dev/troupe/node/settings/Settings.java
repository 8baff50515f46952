package dev.troupe.node.settings;

import dev.troupe.cluster.view.Address;
import dev.troupe.cluster.view.Group;
import dev.troupe.state.upgrade.Encoding;
import dev.troupe.topics.Retention;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * A node's settings, checked.
 *
 * @param dataFolder absent only for a node on its own, which then uses a temporary one
 * @param writtenBy which builds wrote a data folder of format 3, if the operator has said
 * @param network absent for a node on its own
 * @param admin absent for a node with no admin endpoint
 */
public record Settings(
    String name,
    String zone,
    Optional<Path> dataFolder,
    Optional<Encoding> writtenBy,
    Optional<Network> network,
    Optional<Admin> admin,
    boolean timers,
    Optional<Integer> shards,
    Optional<Duration> repairAfter,
    boolean restsWhenSick,
    boolean takesDetours,
    Optional<Integer> workers,
    Optional<Long> mailboxBudgetBytes,
    Retention retention,
    long logDiskBytes,
    boolean singleCopy) {
  private static final List<Setting> TLS =
      List.of(Setting.TLS_CERTIFICATE, Setting.TLS_KEY, Setting.TLS_AUTHORITY);

  /**
   * How a node meets its cluster.
   *
   * @param tls absent only if plaintext was asked for
   */
  public record Network(
      String cluster,
      Address address,
      Address bind,
      List<Address> seeds,
      Optional<Tls> tls,
      Optional<String> machine) {}

  /** Where the admin endpoint listens, and the files of its tokens. */
  public record Admin(Address address, Path token, Optional<Path> metricsToken) {}

  /** PEM files. */
  public record Tls(Path certificate, Path key, Path authority) {}

  /** Throws an {@link IllegalArgumentException} that names a bad or missing setting. */
  public static Settings from(SettingsSheet sheet) {
    return new Settings(
        sheet.get(Setting.NAME, Settings::word).orElse("local"),
        sheet.get(Setting.ZONE, Settings::word).orElse("default"),
        sheet.path(Setting.DATA),
        sheet.get(Setting.WRITTEN_BY, Encoding::ofBuilds),
        network(sheet),
        admin(sheet),
        sheet.get(Setting.METRICS_TIMERS, Settings::flag).orElse(false),
        sheet.get(Setting.SHARDS, text -> number(text, 4_096)),
        sheet.get(Setting.REPAIR_AFTER_S, text -> Duration.ofSeconds(number(text, 1 << 24))),
        sheet.get(Setting.REST_WHEN_SICK, Settings::flag).orElse(true),
        sheet.get(Setting.DETOURS, Settings::flag).orElse(true),
        sheet.get(Setting.WORKERS, text -> number(text, 1_024)),
        sheet.get(Setting.MAILBOX_BUDGET_MB, text -> (long) number(text, 1 << 24) << 20),
        retention(sheet),
        sheet
            .get(Setting.LOG_DISK_MB, text -> (long) number(text, 1 << 30) << 20)
            .orElse(Long.MAX_VALUE),
        sheet.get(Setting.UNSAFE_SINGLE_COPY, Settings::flag).orElse(false));
  }

  private static Retention retention(SettingsSheet sheet) {
    int week = (int) Duration.ofDays(7).toSeconds();
    return new Retention(
        sheet
            .get(Setting.RETENTION_MB, text -> (long) number(text, 1 << 20) << 20)
            .orElse(Retention.DEFAULT.bytes()),
        sheet
            .get(Setting.RETENTION_S, text -> Duration.ofSeconds(number(text, week)))
            .orElse(Retention.DEFAULT.age()));
  }

  private static Optional<Network> network(SettingsSheet sheet) {
    Optional<Address> given = sheet.get(Setting.ADDRESS, Settings::reachable);
    if (given.isEmpty()) {
      // Running alone by mistake would look like a cluster that has lost all its data.
      Stream.of(Setting.CLUSTER, Setting.BIND, Setting.SEEDS, Setting.TLS_KEY)
          .filter(sheet::has)
          .forEach(setting -> require(sheet, Setting.ADDRESS, "'" + setting.key() + "' is set"));
      return Optional.empty();
    }
    Stream.of(Setting.NAME, Setting.DATA, Setting.SEEDS)
        .forEach(setting -> require(sheet, setting, "the node has an address"));
    List<Address> seeds = sheet.get(Setting.SEEDS, Settings::addresses).orElse(List.of());
    return Optional.of(
        new Network(
            sheet.get(Setting.CLUSTER, Settings::word).orElse("troupe"),
            given.get(),
            sheet.get(Setting.BIND, Address::parse).orElse(given.get()),
            seeds,
            tls(sheet),
            sheet.get(Setting.MACHINE, String::strip)));
  }

  private static Optional<Admin> admin(SettingsSheet sheet) {
    Stream.of(Setting.ADMIN_ADDRESS, Setting.METRICS_TOKEN)
        .filter(sheet::has)
        .forEach(setting -> require(sheet, Setting.ADMIN_TOKEN, "'" + setting.key() + "' is set"));
    Address address =
        sheet.get(Setting.ADMIN_ADDRESS, Address::parse).orElse(new Address("127.0.0.1", 0));
    return sheet
        .path(Setting.ADMIN_TOKEN)
        .map(token -> new Admin(address, token, sheet.path(Setting.METRICS_TOKEN)));
  }

  private static Optional<Tls> tls(SettingsSheet sheet) {
    if (sheet.get(Setting.INSECURE_PLAINTEXT, Settings::flag).orElse(false)) {
      if (TLS.stream().anyMatch(sheet::has)) {
        throw new IllegalArgumentException(
            "Both 'insecure-plaintext' and 'tls.*' are set. Remove one or the other.");
      }
      return Optional.empty();
    }
    for (Setting setting : TLS) {
      require(
          sheet,
          setting,
          "nodes talk over mutual TLS. Make certificates with 'bin/troupe init', or give up"
              + " security with 'insecure-plaintext = true'");
    }
    List<Path> files = TLS.stream().map(setting -> sheet.path(setting).orElseThrow()).toList();
    return Optional.of(new Tls(files.get(0), files.get(1), files.get(2)));
  }

  private static void require(SettingsSheet sheet, Setting setting, String because) {
    if (!sheet.has(setting)) {
      throw new IllegalArgumentException(
          "The setting '%s' is missing. It is needed because %s."
              .formatted(setting.key(), because));
    }
  }

  /** Checks a name of a node, a zone or a cluster, which also serves as the name of a file. */
  public static String word(String text) {
    if (!text.matches("[A-Za-z0-9][A-Za-z0-9._-]{0,62}")) {
      throw new IllegalArgumentException(
          "'"
              + text
              + "' is not a name; use up to 63 letters, digits, dots, dashes and underscores");
    }
    return text;
  }

  /** Checks an address that other nodes are to dial. */
  public static Address reachable(String text) {
    Address address = Address.parse(text);
    if (address.port() == 0 || List.of("0.0.0.0", "::", "[::]").contains(address.host())) {
      throw new IllegalArgumentException(
          "other nodes cannot dial " + text + "; to listen on every interface, set 'bind'");
    }
    return address;
  }

  private static List<Address> addresses(String text) {
    return Stream.of(text.split("[,\\s]+")).map(Settings::reachable).toList();
  }

  private static int number(String text, int most) {
    int number = text.matches("[0-9]{1,9}") ? Integer.parseInt(text) : 0;
    if (number < 1 || number > most) {
      throw new IllegalArgumentException("write a whole number from 1 to " + most);
    }
    return number;
  }

  private static boolean flag(String text) {
    if (!text.equalsIgnoreCase("true") && !text.equalsIgnoreCase("false")) {
      throw new IllegalArgumentException("write true or false");
    }
    return Boolean.parseBoolean(text);
  }

  /** On how many disks a write to shared state must be before it is acknowledged. */
  public int copies() {
    return singleCopy ? 1 : Group.HOMES;
  }
}
