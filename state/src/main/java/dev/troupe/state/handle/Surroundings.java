package dev.troupe.state.handle;

import static java.util.stream.Collectors.toUnmodifiableSet;

import java.lang.classfile.ClassModel;
import java.lang.classfile.FieldModel;
import java.lang.classfile.constantpool.MemberRefEntry;
import java.lang.classfile.constantpool.PoolEntry;
import java.lang.constant.ClassDesc;
import java.lang.reflect.AccessFlag;
import java.nio.charset.Charset;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Tells whether a class may behave otherwise on another node, or after a restart, although its file
 * is the same: it may read a setting, or hold one. In doubt it may, which costs only a {@linkplain
 * KeyCode#fingerprint fingerprint}.
 */
final class Surroundings {
  /** The platform's classes that compute from their arguments alone, but for {@link #READERS}. */
  private static final Pattern SELF_CONTAINED =
      Pattern.compile(
          "java/lang/(Object|Record|Enum|String\\w*|Char\\w+|Math|Iterable|Comparable"
              + "|Boolean|Byte|Short|Integer|Long|Float|Double|\\w*Exception"
              + "|runtime/\\w+|invoke/(LambdaMetafactory|StringConcatFactory))"
              + "|java/util/(Objects|Locale|UUID|Optional\\w*|Arrays|Collections?|Comparator"
              + "|Iterator|\\w*(List|Set|Map)(\\$Entry)?|(regex|function|stream)/\\w+)"
              + "|java/(math/\\w+|text/Normalizer.*|nio/charset/StandardCharsets"
              + "|time/(Duration|Instant|Local\\w+|temporal/ChronoUnit))");

  private static final Set<String> READERS = Set.of("getBoolean", "getInteger", "getLong", "now");

  private static final Set<ClassDesc> IMMUTABLE =
      Stream.of(String.class, Pattern.class, Locale.class, Charset.class)
          .map(type -> ClassDesc.of(type.getName()))
          .collect(toUnmodifiableSet());

  private Surroundings() {}

  /** It looks at this class alone, and at no other class of the application that it refers to. */
  static boolean mayAffect(ClassModel model) {
    for (PoolEntry entry : model.constantPool()) {
      if (entry instanceof MemberRefEntry member && mayRead(member)) {
        return true;
      }
    }
    return model.fields().stream().anyMatch(field -> mayHold(model, field));
  }

  static boolean isOfThePlatform(String internalName) {
    return ClassLoader.getPlatformClassLoader().getResource(internalName + ".class") != null;
  }

  private static boolean mayRead(MemberRefEntry member) {
    String owner = member.owner().asInternalName();
    return SELF_CONTAINED.matcher(owner).matches()
        ? READERS.contains(member.name().stringValue())
        : isOfThePlatform(owner);
  }

  /** The fields of an enum's constants last as long as static ones. */
  private static boolean mayHold(ClassModel model, FieldModel field) {
    boolean lasts = field.flags().has(AccessFlag.STATIC) || model.flags().has(AccessFlag.ENUM);
    if (!lasts || field.flags().has(AccessFlag.SYNTHETIC) || field.flags().has(AccessFlag.ENUM)) {
      return false;
    }
    ClassDesc type = field.fieldTypeSymbol();
    boolean isOwnRecord =
        type.equals(model.thisClass().asSymbol())
            && model.superclass().orElseThrow().name().equalsString("java/lang/Record");
    return !field.flags().has(AccessFlag.FINAL)
        || !(type.isPrimitive() || IMMUTABLE.contains(type) || isOwnRecord);
  }
}
