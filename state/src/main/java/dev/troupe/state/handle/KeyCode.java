package dev.troupe.state.handle;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.troupe.process.Bytes;
import dev.troupe.process.TypeName;
import dev.troupe.process.message.Shape;
import dev.troupe.state.Kind;
import java.io.IOException;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassModel;
import java.lang.classfile.CodeElement;
import java.lang.classfile.Instruction;
import java.lang.classfile.Label;
import java.lang.classfile.MethodModel;
import java.lang.classfile.Opcode;
import java.lang.classfile.TypeKind;
import java.lang.classfile.constantpool.MemberRefEntry;
import java.lang.classfile.constantpool.PoolEntry;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.IncrementInstruction;
import java.lang.classfile.instruction.LoadInstruction;
import java.lang.classfile.instruction.StoreInstruction;
import java.lang.constant.ConstantDescs;
import java.lang.invoke.MethodType;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.lang.reflect.WildcardType;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The code that runs when the elements and keys of a kind are decoded and encoded again. It decides
 * which {@linkplain Spellings spellings} a node takes for equal.
 *
 * <p>Invariant: two nodes have the same fingerprint only if they have the same class files for
 * those records, and for all classes that those refer to, however indirectly.
 *
 * @param types the records and enums that may be among them
 * @param isClosed whether there can be no others, as in a field of type {@code Object}
 */
record KeyCode(List<Class<?>> types, boolean isClosed) {
  private static final int MOST_CLASSES = 10_000;
  private static final int FINGERPRINT_BYTES = 16;

  private record Source(ClassLoader loader, String name) {}

  static KeyCode of(Kind<?, ?> kind) {
    var all = new LinkedHashSet<Type>();
    boolean isClosed = true;
    for (Class<?> key : keysOf(kind).toList()) {
      isClosed &= gather(key, all);
    }
    var types = new ArrayList<Class<?>>();
    for (Type each : all) {
      if (each instanceof Class<?> type && (type.isRecord() || type.isEnum())) {
        types.add(type);
      }
    }
    return new KeyCode(types, isClosed);
  }

  /** Whether they are all known by a {@link TypeName}, wherever their classes lie. */
  boolean hasDeclaredNames() {
    return isClosed && types.stream().allMatch(type -> type.isAnnotationPresent(TypeName.class));
  }

  private static Stream<Class<?>> keysOf(Kind<?, ?> kind) {
    return switch (kind) {
      case Kind.OfSet<?> set -> Stream.of(set.element());
      case Kind.OfMap<?, ?, ?> map -> Stream.concat(Stream.of(map.keys()), keysOf(map.values()));
      case Kind.OfCounter _, Kind.OfRegister<?> _, Kind.OfFlag _ -> Stream.empty();
    };
  }

  /** Returns whether all that a value of this type may hold is known. */
  private static boolean gather(Type type, Set<Type> all) {
    if (!all.add(type)) {
      return true;
    }
    Type[] parts =
        switch (type) {
          case Class<?> plain
              when plain.isPrimitive() || plain.isEnum() || !Spellings.mayDiffer(plain) ->
              new Type[0];
          case Class<?> plain
              when plain.isRecord() && Shape.of(plain) instanceof Shape.Composite record ->
              record.components().stream().map(part -> part.genericType()).toArray(Type[]::new);
          case Class<?> plain when plain.isSealed() -> plain.getPermittedSubclasses();
          case ParameterizedType generic
              when generic.getRawType() instanceof Class<?> raw
                  && (Shape.of(raw) instanceof Shape.Composite
                      || Shape.of(raw) instanceof Shape.Coded
                      || raw.isSealed()) ->
              new Type[] {raw};
          case ParameterizedType generic -> generic.getActualTypeArguments();
          case WildcardType wildcard -> wildcard.getUpperBounds();
          default -> null;
        };
    return parts != null && Arrays.stream(parts).allMatch(part -> gather(part, all));
  }

  /**
   * Empty if no constructor changes a value, or if it cannot be told what code would, or if that
   * may depend on its {@link Surroundings}. It blocks.
   */
  Optional<Bytes> fingerprint() {
    try {
      for (Class<?> type : isClosed ? types : List.<Class<?>>of()) {
        if (type.isRecord() && !keepsItsArguments(type)) {
          return digest();
        }
      }
      return Optional.empty();
    } catch (IOException | IllegalArgumentException | NoSuchAlgorithmException _) {
      return Optional.empty();
    }
  }

  private Optional<Bytes> digest() throws IOException, NoSuchAlgorithmException {
    var digest = MessageDigest.getInstance("SHA-256");
    digest.update((Runtime.version().feature() + " " + Locale.getDefault()).getBytes(UTF_8));
    var sources = new ArrayList<>(types.stream().map(KeyCode::sourceOf).toList());
    var listed = new HashSet<>(sources);
    for (int next = 0; next < sources.size(); next++) {
      Source source = sources.get(next);
      if (next == MOST_CLASSES) {
        return Optional.empty();
      } else if (!Surroundings.isOfThePlatform(source.name)) {
        byte[] file = read(source);
        ClassModel model = ClassFile.of().parse(file);
        if (Surroundings.mayAffect(model)) {
          return Optional.empty();
        }
        digest.update(file);
        namedBy(model).stream()
            .map(name -> new Source(source.loader, name))
            .filter(listed::add)
            .forEach(sources::add);
      }
    }
    return Optional.of(Bytes.copyOf(digest.digest(), 0, FINGERPRINT_BYTES));
  }

  private static List<String> namedBy(ClassModel model) {
    var names = new ArrayList<String>();
    model.superclass().ifPresent(parent -> names.add(parent.asInternalName()));
    model.interfaces().forEach(parent -> names.add(parent.asInternalName()));
    for (PoolEntry entry : model.constantPool()) {
      if (entry instanceof MemberRefEntry member && !member.owner().asSymbol().isArray()) {
        names.add(member.owner().asInternalName());
      }
    }
    return names;
  }

  private static Source sourceOf(Class<?> type) {
    @Nullable ClassLoader loader = type.getClassLoader();
    return new Source(
        loader == null ? ClassLoader.getPlatformClassLoader() : loader,
        type.getName().replace('.', '/'));
  }

  private static byte[] read(Source source) throws IOException {
    return RunningCode.read(source.loader, source.name);
  }

  /** Whether each accessor gives just what the constructor was given, which may have checked it. */
  private static boolean keepsItsArguments(Class<?> record) throws IOException {
    RecordComponent[] parts = record.getRecordComponents();
    var slots = new HashMap<Integer, String>();
    int slot = 1;
    for (RecordComponent part : parts) {
      slots.put(slot, part.getName());
      slot += TypeKind.from(part.getType()).slotSize();
    }
    Class<?>[] types = Arrays.stream(parts).map(RecordComponent::getType).toArray(Class<?>[]::new);
    String canonical = MethodType.methodType(void.class, types).descriptorString();
    boolean keeps = true;
    for (MethodModel method : ClassFile.of().parse(read(sourceOf(record))).methods()) {
      String name = method.methodName().stringValue();
      List<CodeElement> code = method.code().map(it -> it.elementList()).orElse(List.of());
      if (name.equals(ConstantDescs.INIT_NAME) && method.methodType().equalsString(canonical)) {
        keeps &= onlyAssigns(code, slots);
      } else if (slots.containsValue(name) && method.methodTypeSymbol().parameterCount() == 0) {
        keeps &= onlyReturns(code, name);
      }
    }
    return keeps;
  }

  private static boolean onlyAssigns(List<CodeElement> code, Map<Integer, String> slots) {
    @Nullable String loaded = null;
    for (CodeElement step : code) {
      boolean changes =
          switch (step) {
            case StoreInstruction store -> slots.containsKey(store.slot());
            case IncrementInstruction increment -> slots.containsKey(increment.slot());
            case FieldInstruction field when field.opcode() == Opcode.PUTFIELD ->
                !field.name().stringValue().equals(loaded);
            default -> false;
          };
      if (changes) {
        return false;
      } else if (step instanceof Instruction || step instanceof Label) {
        loaded = step instanceof LoadInstruction load ? slots.get(load.slot()) : null;
      }
    }
    return true;
  }

  private static boolean onlyReturns(List<CodeElement> code, String field) {
    List<CodeElement> steps = code.stream().filter(Instruction.class::isInstance).toList();
    return steps.size() == 3
        && steps.get(1) instanceof FieldInstruction read
        && read.name().equalsString(field);
  }
}
