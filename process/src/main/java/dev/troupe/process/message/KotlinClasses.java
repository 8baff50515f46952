package dev.troupe.process.message;

import java.io.IOException;
import java.io.InputStream;
import java.lang.classfile.ClassFile;
import java.lang.classfile.MethodModel;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Takes Kotlin's data classes, value classes and objects for records, where they are as good: all
 * that they hold is in final fields, which are the parameters of their constructor.
 */
final class KotlinClasses {
  /** The suffix comes with a value class, or with internal visibility. */
  private static final Pattern COMPONENT = Pattern.compile("component(\\d+)([-$].*)?");

  private KotlinClasses() {}

  /** Null for any other class. */
  static @Nullable Shape shapeOf(Class<?> type) throws ReflectiveOperationException {
    if (!has(type, "kotlin.Metadata")
        || !Modifier.isFinal(type.getModifiers())
        || type.isAnonymousClass()) {
      return null;
    }
    List<Field> fields = Shapes.fieldsOf(type);
    boolean isObject = Arrays.stream(type.getDeclaredFields()).anyMatch(KotlinClasses::isInstance);
    List<String> parameters =
        has(type, "kotlin.jvm.JvmInline")
            ? fields.stream().map(Field::getName).toList()
            : componentsOf(type);
    if (isObject) {
      // Its properties are static fields.
      Arrays.stream(type.getDeclaredFields())
          .filter(field -> !isInstance(field) && !isConstant(field))
          .forEach(fields::add);
    } else if (parameters.isEmpty()) {
      return new Shape.Refused(
          "is a " + type.getName() + "; make it a data class, or give it a MessageCodec");
    }
    fields.sort(Comparator.comparingInt(field -> parameters.indexOf(field.getName())));
    var components = new ArrayList<Component>();
    for (Field field : fields) {
      if (!Modifier.isFinal(field.getModifiers())
          || field.getDeclaringClass() != type
          || !parameters.contains(field.getName())) {
        return new Shape.Refused(
            "is a %s, whose '%s' must be a val in the constructor of a data class"
                .formatted(type.getName(), field.getName()));
      }
      field.trySetAccessible();
      var getter =
          MethodHandles.lookup()
              .unreflectGetter(field)
              .asType(MethodType.methodType(field.getType(), Object.class));
      components.add(
          new Component(field.getName(), field.getType(), field.getGenericType(), getter));
    }
    return new Shape.Composite(type, List.copyOf(components));
  }

  /** The fields that a data class's components return. Reflection promises no order of fields. */
  private static List<String> componentsOf(Class<?> type) {
    var names = new TreeMap<Integer, String>();
    try (InputStream file =
        type.getResourceAsStream("/" + type.getName().replace('.', '/') + ".class")) {
      List<MethodModel> methods =
          file == null ? List.of() : ClassFile.of().parse(file.readAllBytes()).methods();
      if (methods.stream()
          .noneMatch(method -> method.methodName().stringValue().matches("copy([-$].*)?"))) {
        return List.of();
      }
      for (MethodModel method : methods) {
        Matcher name = COMPONENT.matcher(method.methodName().stringValue());
        if (name.matches()) {
          for (var step : method.code().orElseThrow()) {
            if (step instanceof FieldInstruction read) {
              names.put(Integer.parseInt(name.group(1)), read.name().stringValue());
            }
          }
        }
      }
      return List.copyOf(names.values());
    } catch (IOException _) {
      return List.of();
    }
  }

  private static boolean isInstance(Field field) {
    return field.getName().equals("INSTANCE")
        && field.getType() == field.getDeclaringClass()
        && Modifier.isPublic(field.getModifiers());
  }

  private static boolean isConstant(Field field) {
    return Modifier.isFinal(field.getModifiers())
        && (field.getType().isPrimitive() || field.getType() == String.class);
  }

  static boolean has(Class<?> type, String annotation) {
    return Arrays.stream(type.getDeclaredAnnotations())
        .anyMatch(each -> each.annotationType().getName().equals(annotation));
  }
}
