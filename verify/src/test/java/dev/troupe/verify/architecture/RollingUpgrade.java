package dev.troupe.verify.architecture;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Judges whether a build can run beside the last release, by their {@link Encodings}.
 *
 * @param oldest the oldest wire version that the build speaks
 * @param formatUntilFinalized the folder format that goes with that
 */
record RollingUpgrade(int oldest, int newest, int formatUntilFinalized, int format) {
  /** No release before it has the version in its view. */
  private static final int FIRST_TO_ROLL = 9;

  private static final Pattern BETWEEN_FIELDS = Pattern.compile(", (?=\\w+ )");

  /**
   * What is wrong.
   *
   * @param released the release's record, whose first line has its version and format
   * @param gated the types and classes whose change waits for the view's version
   */
  List<String> faults(List<String> released, List<String> built, Set<String> gated) {
    int[] last =
        Pattern.compile("\\d+")
            .matcher(released.getFirst())
            .results()
            .mapToInt(it -> Integer.parseInt(it.group()))
            .toArray();
    var faults = new ArrayList<String>();
    if (oldest == newest && formatUntilFinalized != format) {
      faults.add(
          "A new folder format needs a new wire version, whose finalizing lets it be written");
    }
    if (last[0] < FIRST_TO_ROLL) {
      return faults;
    }
    if (newest != last[0] && (newest != last[0] + 1 || oldest != last[0])) {
      faults.add(
          "The last release speaks %1$d, so this one must speak %1$d and the next"
              .formatted(last[0]));
    }
    if (newest != last[0] ? formatUntilFinalized != last[1] : format != last[1]) {
      faults.add("Folders must keep format %d until the upgrade is finalized".formatted(last[1]));
    }
    List<String> before = released.subList(1, released.size());
    Stream<String> lost =
        before.stream().filter(old -> built.stream().noneMatch(now -> keeps(old, now)));
    Stream<String> added =
        built.stream().filter(now -> before.stream().noneMatch(old -> keeps(old, now)));
    Stream.concat(lost, added)
        .map(RollingUpgrade::nameIn)
        .distinct()
        .filter(name -> newest == last[0] || !gated.contains(name))
        .forEach(name -> faults.add(name + " is not as the last release has it"));
    return faults;
  }

  /** The codec skips a field that it does not know, and gives a missing one its default. */
  private static boolean keeps(String old, String now) {
    return old.equals(now)
        || (nameIn(old).equals(nameIn(now))
            && isRecord(now)
            && old.endsWith(")")
            && fieldsIn(now).containsAll(fieldsIn(old)));
  }

  private static boolean isRecord(String line) {
    return line.matches("[^(]*\\(\\w+ .*");
  }

  private static List<String> fieldsIn(String line) {
    String all = line.substring(line.indexOf('(') + 1, line.length() - 1);
    return all.isEmpty() ? List.of() : List.of(BETWEEN_FIELDS.split(all));
  }

  private static String nameIn(String line) {
    return line.split("[( ]", 2)[0];
  }
}
