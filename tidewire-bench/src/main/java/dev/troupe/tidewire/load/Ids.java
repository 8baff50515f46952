package dev.troupe.tidewire.load;

/** The chat service has names where the workload has numbers. */
final class Ids {
  private Ids() {}

  static String user(int number) {
    return "u" + number;
  }

  static String room(int number) {
    return "r" + number;
  }

  static String node(int number) {
    return "n" + number;
  }

  /** A client process. */
  static String clients(int number) {
    return "c" + number;
  }

  static int number(String name) {
    int number = 0;
    for (int i = 1; i < name.length(); i++) {
      number = number * 10 + name.charAt(i) - '0';
    }
    return number;
  }
}
