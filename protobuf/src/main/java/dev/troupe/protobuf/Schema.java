package dev.troupe.protobuf;

import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Descriptors.FileDescriptor;
import com.google.protobuf.ExtensionRegistry;
import com.google.protobuf.GeneratorNames;
import com.google.protobuf.Message;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** What the reader of one type of message knows, and so which of its values may be written. */
final class Schema {
  /** A {@code Struct} takes three for each of the 100 levels that any value may have. */
  private static final int MAX_DEPTH = 300;

  /** Those of the type's own file and of the files that it imports. No others can be found. */
  final ExtensionRegistry extensions = ExtensionRegistry.newInstance();

  private final boolean isExtendable;

  Schema(Message prototype) throws ReflectiveOperationException {
    Descriptor type = prototype.getDescriptorForType();
    isExtendable = hasExtendablePart(type, new HashSet<>());
    if (isExtendable) {
      register(type.getFile(), prototype.getClass().getClassLoader(), new HashSet<>());
    }
  }

  /** Throws {@link IllegalArgumentException} if a reader might not get an equal message. */
  void check(Message message) {
    // Each level takes at least two bytes.
    if (isExtendable || message.getSerializedSize() >= 2 * MAX_DEPTH) {
      check(message, 1);
    }
  }

  private void check(Message message, int depth) {
    message.getAllFields().forEach((field, value) -> check(field, value, depth));
  }

  private void check(FieldDescriptor field, Object value, int depth) {
    if (field.isExtension()
        && extensions.findImmutableExtensionByName(field.getFullName()) == null) {
      throw new IllegalArgumentException(
          "no reader would know the extension %s; declare it in the message's file, or in one that it imports"
              .formatted(field.getFullName()));
    }
    if (field.getJavaType() == FieldDescriptor.JavaType.MESSAGE) {
      if (depth == MAX_DEPTH) {
        throw new IllegalArgumentException(
            "%s is nested more than %d messages deep".formatted(field.getFullName(), MAX_DEPTH));
      }
      for (Object part : value instanceof List<?> repeated ? repeated : List.of(value)) {
        check((Message) part, depth + 1);
      }
    }
  }

  private static boolean hasExtendablePart(Descriptor type, Set<Descriptor> seen) {
    return seen.add(type)
        && (type.isExtendable()
            || type.getFields().stream()
                .filter(field -> field.getJavaType() == FieldDescriptor.JavaType.MESSAGE)
                .anyMatch(field -> hasExtendablePart(field.getMessageType(), seen)));
  }

  private void register(FileDescriptor file, ClassLoader loader, Set<FileDescriptor> seen)
      throws ReflectiveOperationException {
    if (!seen.add(file)) {
      return;
    }
    if (!file.getExtensions().isEmpty() || declareExtensions(file.getMessageTypes())) {
      String home = GeneratorNames.getFileJavaPackage(file);
      Class.forName(
              (home.isEmpty() ? "" : home + ".") + GeneratorNames.getFileClassName(file),
              true,
              loader)
          .getMethod("registerAllExtensions", ExtensionRegistry.class)
          .invoke(null, extensions);
    }
    for (FileDescriptor imported : file.getDependencies()) {
      register(imported, loader, seen);
    }
  }

  private static boolean declareExtensions(List<Descriptor> types) {
    return types.stream()
        .anyMatch(
            type -> !type.getExtensions().isEmpty() || declareExtensions(type.getNestedTypes()));
  }
}
