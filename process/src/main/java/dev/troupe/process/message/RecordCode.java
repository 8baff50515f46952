package dev.troupe.process.message;

import dev.troupe.process.NodeId;
import java.io.IOException;
import java.io.InputStream;
import java.lang.classfile.ClassFile;
import java.lang.classfile.CodeElement;
import java.lang.classfile.CodeModel;
import java.lang.classfile.Instruction;
import java.lang.classfile.Label;
import java.lang.classfile.MethodModel;
import java.lang.classfile.Opcode;
import java.lang.classfile.instruction.BranchInstruction;
import java.lang.classfile.instruction.ConstantInstruction;
import java.lang.classfile.instruction.InvokeDynamicInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.LabelTarget;
import java.lang.classfile.instruction.LoadInstruction;
import java.lang.classfile.instruction.NewObjectInstruction;
import java.lang.classfile.instruction.ReturnInstruction;
import java.lang.constant.ConstantDescs;
import java.lang.constant.DynamicConstantDesc;
import java.lang.invoke.MethodType;
import java.lang.reflect.RecordComponent;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Pattern;

/**
 * Which methods of a record the compiler wrote, and which the application did. Reflection cannot
 * tell, so this reads the class file. If there is none to read, all count as the application's.
 *
 * @param hasGeneratedEquals whether two records are equal exactly if their fields are
 * @param isPlain whether that holds, its {@code hashCode} is generated too, and its constructor and
 *     accessors can neither block nor take long: they have no loop, and call only a few methods of
 *     the JDK with which arguments are commonly checked
 * @param keepsArguments whether its constructor does nothing but store them
 */
public record RecordCode(boolean hasGeneratedEquals, boolean isPlain, boolean keepsArguments) {
  private static final RecordCode UNKNOWN = new RecordCode(false, false, false);

  /** Owner, name and descriptor. None of these calls back into the application. */
  private static final Pattern BRIEF_CALL =
      Pattern.compile(
          String.join(
              "|",
              "java/lang/Record\\.<init>.*",
              "java/lang/(IllegalArgument|NullPointer)Exception\\.<init>\\((Ljava/lang/String;)?\\)V",
              "java/util/Objects\\.requireNonNull(Else)?\\((?!.*Supplier).*",
              "java/util/List\\.copyOf.*",
              "(java/lang/String|dev/troupe/process/Bytes)\\.(length|isEmpty|isBlank)\\(.*",
              "java/util/(List|Set|Map)\\.(size|isEmpty)\\(.*"));

  private static final ClassValue<RecordCode> BY_CLASS =
      new ClassValue<>() {
        @Override
        protected RecordCode computeValue(Class<?> type) {
          // Its methods are written out, and do what the compiler's would. Each ticket has one.
          return type == NodeId.class ? new RecordCode(true, true, true) : inspect(type);
        }
      };

  /** The answer for one record class. It is worked out once. */
  public static RecordCode of(Class<?> type) {
    return BY_CLASS.get(type);
  }

  private static RecordCode inspect(Class<?> type) {
    List<MethodModel> methods;
    try (InputStream file =
        type.getResourceAsStream("/" + type.getName().replace('.', '/') + ".class")) {
      if (file == null) {
        return UNKNOWN;
      }
      methods = ClassFile.of().parse(file.readAllBytes()).methods();
    } catch (IOException | IllegalArgumentException _) {
      return UNKNOWN;
    }
    RecordComponent[] parts = type.getRecordComponents();
    Class<?>[] types = Arrays.stream(parts).map(RecordComponent::getType).toArray(Class<?>[]::new);
    boolean equals =
        hasOnly(RecordCode::isGenerated, methods, "equals", boolean.class, Object.class);
    boolean plain =
        equals
            && hasOnly(RecordCode::isGenerated, methods, "hashCode", int.class)
            && hasOnly(RecordCode::isBrief, methods, ConstantDescs.INIT_NAME, void.class, types)
            && Arrays.stream(parts)
                .allMatch(
                    part -> hasOnly(RecordCode::isBrief, methods, part.getName(), part.getType()));
    return new RecordCode(
        equals,
        plain,
        hasOnly(RecordCode::onlyStores, methods, ConstantDescs.INIT_NAME, void.class, types));
  }

  /** Whether the method with this signature consists of allowed instructions. */
  private static boolean hasOnly(
      Predicate<Instruction> allowed,
      List<MethodModel> methods,
      String name,
      Class<?> result,
      Class<?>... parameters) {
    String descriptor = MethodType.methodType(result, parameters).descriptorString();
    return methods.stream()
        .filter(method -> method.methodName().equalsString(name))
        .filter(method -> method.methodType().equalsString(descriptor))
        .flatMap(method -> method.code().stream())
        .filter(code -> !mayLoop(code))
        .anyMatch(
            code ->
                code.elementStream()
                    .allMatch(step -> !(step instanceof Instruction it) || allowed.test(it)));
  }

  /** The compiler has the JDK make {@code equals} and {@code hashCode} when they are first run. */
  private static boolean isGenerated(Instruction instruction) {
    return switch (instruction) {
      case LoadInstruction _, ReturnInstruction _ -> true;
      case InvokeDynamicInstruction call ->
          call.bootstrapMethod()
              .owner()
              .descriptorString()
              .equals("Ljava/lang/runtime/ObjectMethods;");
      default -> false;
    };
  }

  private static boolean onlyStores(Instruction instruction) {
    return switch (instruction) {
      case LoadInstruction _, ReturnInstruction _ -> true;
      case InvokeInstruction call -> call.owner().asInternalName().equals("java/lang/Record");
      default -> instruction.opcode() == Opcode.PUTFIELD;
    };
  }

  /** Whether an instruction is brief. A static field is not: reading one may initialize a class. */
  private static boolean isBrief(Instruction instruction) {
    return switch (instruction.opcode().kind()) {
      case LOAD, STORE, STACK, OPERATOR, CONVERT, TYPE_CHECK, BRANCH, RETURN, THROW_EXCEPTION ->
          true;
      case CONSTANT ->
          !(((ConstantInstruction) instruction).constantValue() instanceof DynamicConstantDesc<?>);
      case FIELD_ACCESS ->
          instruction.opcode() == Opcode.GETFIELD || instruction.opcode() == Opcode.PUTFIELD;
      case NEW_OBJECT ->
          ((NewObjectInstruction) instruction)
              .className()
              .asInternalName()
              .startsWith("java/lang/");
      case INVOKE -> {
        var call = (InvokeInstruction) instruction;
        yield BRIEF_CALL
            .matcher(call.owner().asInternalName() + "." + call.name() + call.type())
            .matches();
      }
      case INVOKE_DYNAMIC -> {
        var call = (InvokeDynamicInstruction) instruction;
        yield call.name().equalsString("makeConcatWithConstants")
            && call.typeSymbol().parameterList().stream()
                .allMatch(part -> part.isPrimitive() || part.equals(ConstantDescs.CD_String));
      }
      default -> false;
    };
  }

  /** Whether code has a jump to a place that it has passed, or catches an exception. */
  private static boolean mayLoop(CodeModel code) {
    Set<Label> passed = new HashSet<>();
    for (CodeElement element : code) {
      if (element instanceof LabelTarget place) {
        passed.add(place.label());
      } else if (element instanceof BranchInstruction jump && passed.contains(jump.target())) {
        return true;
      }
    }
    return !code.exceptionHandlers().isEmpty();
  }
}
