package dev.troupe.verify.architecture;

import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.library.dependencies.SliceAssignment;
import com.tngtech.archunit.library.dependencies.SliceIdentifier;

/** Each package by itself, but the chat with its parts as one. */
final class Packages implements SliceAssignment {
  private static final String CHAT = "dev.troupe.tidewire.chat";

  @Override
  public SliceIdentifier getIdentifierOf(JavaClass type) {
    return SliceIdentifier.of(
        type.getPackageName().startsWith(CHAT) ? CHAT : type.getPackageName());
  }

  @Override
  public String getDescription() {
    return "packages";
  }
}
