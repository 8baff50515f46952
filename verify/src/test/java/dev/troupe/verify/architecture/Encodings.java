package dev.troupe.verify.architecture;

import static java.util.stream.Collectors.joining;

import dev.troupe.process.TypeName;
import java.io.IOException;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassModel;
import java.lang.classfile.Instruction;
import java.lang.classfile.MethodModel;
import java.lang.classfile.attribute.ConstantValueAttribute;
import java.lang.classfile.instruction.ConstantInstruction;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.LoadInstruction;
import java.lang.constant.ClassDesc;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.Type;
import java.lang.reflect.WildcardType;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Describes what decides the bytes on the wire and in a data folder, a line for each class.
 *
 * <p>The codec learns of a type by its class literal, so each record and enum that a literal leads
 * to is listed with its fields. Code that lays out bytes itself is listed with a hash. Both err on
 * the side of too much. Neither shows a change in what the same bytes mean.
 */
final class Encodings {
  private static final Pattern WRITES =
      Pattern.compile(
          "java/nio/ByteBuffer\\.put.*|.*/(ByteSink|Output|Varints|DataOutput\\w*|ByteBuf)\\.write.*");

  private final SortedSet<String> lines = new TreeSet<>();
  private final Set<Class<?>> seen = new HashSet<>();

  private Encodings() {}

  static SortedSet<String> in(List<Path> folders) throws IOException, ClassNotFoundException {
    var all = new Encodings();
    for (Path folder : folders) {
      try (Stream<Path> files = Files.walk(folder)) {
        for (Path file : files.filter(it -> it.toString().endsWith(".class")).toList()) {
          all.addClass(ClassFile.of().parse(file));
        }
      }
    }
    return all.lines;
  }

  private void addClass(ClassModel model) throws ClassNotFoundException {
    var layout = new ArrayList<String>();
    for (MethodModel method : model.methods()) {
      List<Instruction> code =
          method.code().stream()
              .flatMap(it -> it.elementStream())
              .filter(Instruction.class::isInstance)
              .map(Instruction.class::cast)
              .toList();
      for (Instruction step : code) {
        if (step instanceof ConstantInstruction constant
            && constant.constantValue() instanceof ClassDesc literal
            && literal.packageName().startsWith("dev.troupe.")
            && !method.methodName().equalsString("valueOf")) {
          addType(load(literal));
        }
      }
      List<String> steps = code.stream().map(Encodings::describe).toList();
      if (steps.stream().anyMatch(WRITES.asMatchPredicate())) {
        layout.add(String.join(" ", steps));
        for (Instruction step : code) {
          if (step instanceof InvokeInstruction call && call.name().equalsString("ordinal")) {
            addType(load(call.owner().asSymbol()));
          }
        }
      }
    }
    if (!layout.isEmpty()) {
      model
          .fields()
          .forEach(
              field ->
                  field
                      .elementStream()
                      .filter(ConstantValueAttribute.class::isInstance)
                      .map(it -> ((ConstantValueAttribute) it).constant().constantValue())
                      .forEach(value -> layout.add(field.fieldName().stringValue() + "=" + value)));
      lines.add(
          "%s writes %08x"
              .formatted(
                  shorten(model.thisClass().asInternalName().replace('/', '.')),
                  layout.stream().sorted().collect(joining("\n")).hashCode()));
    }
  }

  private static Class<?> load(ClassDesc type) throws ClassNotFoundException {
    return Class.forName(
        type.packageName() + "." + type.displayName(), false, Encodings.class.getClassLoader());
  }

  /** Texts and line numbers are left out, so that messages and comments may change. */
  private static String describe(Instruction step) {
    return switch (step) {
      case InvokeInstruction call ->
          call.owner().asInternalName() + "." + call.name().stringValue();
      case FieldInstruction field -> field.name().stringValue();
      case LoadInstruction load -> "load" + load.slot();
      case ConstantInstruction constant ->
          constant.constantValue() instanceof Number number ? number.toString() : "constant";
      default -> step.opcode().name();
    };
  }

  private void addType(Type type) {
    switch (type) {
      case ParameterizedType generic -> {
        addType(generic.getRawType());
        List.of(generic.getActualTypeArguments()).forEach(this::addType);
      }
      case WildcardType wildcard -> addType(wildcard.getUpperBounds()[0]);
      case Class<?> own when own.getName().startsWith("dev.troupe.") && seen.add(own) -> {
        if (own.isRecord()) {
          var fields = List.of(own.getRecordComponents());
          addLine(
              own,
              fields.stream()
                  .map(it -> it.getName() + " " + it.getGenericType().getTypeName())
                  .sorted());
          fields.forEach(field -> addType(field.getGenericType()));
        } else if (own.isEnum()) {
          addLine(own, Stream.of(own.getEnumConstants()).map(it -> ((Enum<?>) it).name()));
        } else if (own.isSealed()) {
          List.of(own.getPermittedSubclasses()).forEach(this::addType);
        }
      }
      default -> {}
    }
  }

  private void addLine(Class<?> type, Stream<String> parts) {
    String name =
        Optional.ofNullable(type.getAnnotation(TypeName.class))
            .map(TypeName::value)
            .orElse(shorten(type.getName()));
    lines.add(name + parts.collect(joining(", ", "(", ")")).replaceAll("([a-z]\\w*\\.)+", ""));
  }

  private static String shorten(String name) {
    return name.substring("dev.troupe.".length());
  }
}
