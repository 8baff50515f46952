package dev.troupe.process.message;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.lang.annotation.Annotation;
import java.lang.reflect.Method;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Arrays;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Finds the properties of a data class whose type is a value class. To the JVM such a one has the
 * type of what that wraps, so a {@code Duration} is a {@code long}. But Kotlin appends a hash of
 * the true type to the name of its {@code component} method, and lists that type in its metadata.
 */
public final class KotlinValueClasses {
  private static final Pattern MANGLED = Pattern.compile("component(\\d+)-(.{7})(\\$.*)?");
  private static final Pattern DESCRIPTOR = Pattern.compile("L([^;]+);");
  private static final int HASH_BYTES = 5;

  private KotlinValueClasses() {}

  /** Their classes, by the index of the property. */
  public static Map<Integer, Class<?>> in(Class<?> owner) {
    var found = new HashMap<Integer, Class<?>>();
    try {
      for (Method method : owner.getDeclaredMethods()) {
        Matcher component = MANGLED.matcher(method.getName());
        for (String name : component.matches() ? classesNamedBy(owner) : List.<String>of()) {
          if (List.of(hash(name), hash(name + "?")).contains(component.group(2))) {
            found.put(
                Integer.parseInt(component.group(1)) - 1,
                Class.forName(name, false, owner.getClassLoader()));
          }
        }
      }
    } catch (ReflectiveOperationException | NoSuchAlgorithmException failure) {
      throw new IllegalArgumentException(
          "The properties of " + owner.getName() + " cannot be read", failure);
    }
    return found;
  }

  private static List<String> classesNamedBy(Class<?> owner) throws ReflectiveOperationException {
    for (Annotation each : owner.getDeclaredAnnotations()) {
      if (each.annotationType().getName().equals("kotlin.Metadata")) {
        return Arrays.stream((String[]) each.annotationType().getMethod("d2").invoke(each))
            .map(DESCRIPTOR::matcher)
            .filter(Matcher::matches)
            .map(descriptor -> descriptor.group(1).replace('/', '.'))
            .toList();
      }
    }
    return List.of();
  }

  private static String hash(String type) throws NoSuchAlgorithmException {
    byte[] digest =
        MessageDigest.getInstance("MD5")
            .digest((":L" + type.replace('$', '.') + ";").getBytes(UTF_8));
    return Base64.getUrlEncoder()
        .withoutPadding()
        .encodeToString(Arrays.copyOf(digest, HASH_BYTES));
  }
}
