package dev.troupe.node.command;

import dev.troupe.cluster.view.Address;
import dev.troupe.node.ClusterFolder.Plan;
import java.nio.file.Path;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** How a node to be is written on the command line. */
final class PlanSyntax implements ITypeConverter<Plan> {
  static final String LABEL = "NAME=HOST:PORT[/ZONE]";
  private static final Pattern FORM = Pattern.compile("([^=]+)=([^/]+)(?:/(.+))?");

  @Override
  public Plan convert(String text) {
    Matcher parts = FORM.matcher(text);
    if (!parts.matches()) {
      throw new TypeConversionException("write " + LABEL + ", not '" + text + "'");
    }
    try {
      String zone = parts.group(3) != null ? parts.group(3) : "default";
      return new Plan(parts.group(1), Address.parse(parts.group(2)), zone, Path.of("data"));
    } catch (IllegalArgumentException problem) {
      throw new TypeConversionException(problem.getMessage());
    }
  }
}
