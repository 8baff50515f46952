package dev.troupe.node.admin;

import dev.troupe.node.inspect.Refusal;
import java.math.BigInteger;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A pid as a log shows it. It names no incarnation, so it stands for the one that runs now. */
record PidText(String node, long number) {
  private static final Pattern FORM = Pattern.compile("<?([^<>]+)\\.([0-9]+)>?");

  static PidText parse(String text) {
    Matcher parts = FORM.matcher(text);
    if (!parts.matches() || new BigInteger(parts.group(2)).bitLength() >= Long.SIZE) {
      throw Refusal.invalid("'" + text + "' is not a pid; write NODE.NUMBER, such as n1.4128");
    }
    return new PidText(parts.group(1), Long.parseLong(parts.group(2)));
  }
}
