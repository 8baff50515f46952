package dev.troupe.verify.architecture;

import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.library.dependencies.SliceAssignment;
import com.tngtech.archunit.library.dependencies.SliceIdentifier;
import java.util.regex.Pattern;

/**
 * Each package by itself. The chat's own counts as two: the classes that assemble and drive its
 * parts lie above those, and the types that it shares with its users lie below them.
 */
final class Packages implements SliceAssignment {
  private static final Pattern FRONT =
      Pattern.compile("dev\\.troupe\\.tidewire\\.chat\\.(Chat|Backend|Erasures)(\\$.*)?");

  @Override
  public SliceIdentifier getIdentifierOf(JavaClass type) {
    boolean isFront = FRONT.matcher(type.getName()).matches();
    return SliceIdentifier.of(isFront ? "the chat's front" : type.getPackageName());
  }

  @Override
  public String getDescription() {
    return "packages";
  }
}
