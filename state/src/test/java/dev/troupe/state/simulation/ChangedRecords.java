package dev.troupe.state.simulation;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.Objects.requireNonNull;

import dev.troupe.process.RemovedFields;
import dev.troupe.state.WriteOutcome;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Records that serve as elements and keys, in two versions of an application. */
public final class ChangedRecords {
  private ChangedRecords() {}

  /** Before the deploy. */
  public static final class Version1 implements Supplier<Object>, IntFunction<Object> {
    record UserId(int number) {}

    record Member(int number, String nick) {}

    record Mentor(int number, String nick) {}

    record Seat(int row) {}

    record Desk(int number) {}

    record Room(String name) {}

    @RemovedFields("kind")
    record Hall(String name) {}

    record Tag(String text) {}

    record Word(String text) {
      Word {
        text = text.strip();
      }
    }

    enum Role {
      GUEST,
      HOST
    }

    record Profile(String title, Set<Role> roles) {}

    record Grant(String user, Role role) {}

    record Badge(Object roles) {}

    record Limits(String title, Role role, Map<Role, Integer> quota) {}

    public static final Object TAG = new Tag("Java");

    public static final List<Object> AT_DEFAULTS =
        List.of(new Seat(0), new Room("lobby"), new Desk(7));

    @Override
    public Object apply(int number) {
      return new Member(number, "ada");
    }

    @Override
    public Object get() {
      return new UserId(7);
    }
  }

  /** After it. These classes are loaded under the names of the others. */
  public static final class Version2 implements Supplier<Object>, IntFunction<Object> {
    record UserId(long number) {}

    @RemovedFields("nick")
    record Member(int number) {}

    record Mentor(int number) {}

    record Seat(String row) {}

    record Desk(int number, String label) {}

    enum Role {
      GUEST,
      HOST,
      ADMIN
    }

    record Profile(String title, Set<Role> roles, String owner) {}

    record Grant(String user, Role role) {}

    record Badge(Object roles) {}

    record Limits(String title, Role role, Map<Role, Integer> quota) {}

    record Tag(String text) {
      Tag {
        text = text.toLowerCase(Locale.ROOT);
      }
    }

    public static final Object TAG = new Tag("Java");

    record Word(String text) {
      Word {
        text = text.toLowerCase(Locale.ROOT);
      }
    }

    record Hall(String name, String kind) {
      Hall {
        kind = kind.isEmpty() ? "public" : kind;
      }
    }

    record Room(String name, String kind) {
      Room {
        kind = kind.isEmpty() ? "public" : kind;
      }
    }

    public static final List<Object> AT_DEFAULTS =
        List.of(new Seat(""), new Room("lobby", ""), new Desk(7, ""));

    @Override
    public Object apply(int number) {
      return new Member(number);
    }

    @Override
    public Object get() {
      return new UserId(7);
    }
  }

  /** Makes the records and constants of one version by their names. */
  public record Maker(ClassLoader loader) {
    public static final Maker OLD = new Maker(ChangedRecords.class.getClassLoader());
    public static final Maker NEW = new Maker(new Upgrade());

    @SuppressWarnings("unchecked") // Only this version's values are put in.
    public Class<Object> type(String name) {
      try {
        return (Class<Object>) loader.loadClass(Version1.class.getName() + "$" + name);
      } catch (ClassNotFoundException failure) {
        throw new IllegalArgumentException(failure);
      }
    }

    public Object make(String name, @Nullable Object... fields) {
      try {
        var constructor = type(name).getDeclaredConstructors()[0];
        constructor.setAccessible(true);
        return constructor.newInstance(fields);
      } catch (ReflectiveOperationException failure) {
        throw new IllegalArgumentException(failure);
      }
    }

    Object role(String name) {
      return Stream.of(type("Role").getEnumConstants())
          .filter(role -> role.toString().equals(name))
          .findFirst()
          .orElseThrow();
    }
  }

  /** An old version may be refused while it sees its own spelling beside a new one. */
  static boolean isDoneOrAmbiguous(WriteOutcome outcome) {
    return outcome instanceof WriteOutcome.Acknowledged
        || (outcome instanceof WriteOutcome.Refused refused
            && refused.detail().contains("reads as one"));
  }

  static List<?> upgradedAtDefaults() throws ReflectiveOperationException {
    Class<?> type = new Upgrade().loadClass(Version1.class.getName());
    return (List<?>) type.getField("AT_DEFAULTS").get(null);
  }

  static IntFunction<?> upgradedMembers() throws ReflectiveOperationException {
    Class<?> type = new Upgrade().loadClass(Version1.class.getName());
    return (IntFunction<?>) type.getConstructor().newInstance();
  }

  static Object upgradedTag() throws ReflectiveOperationException {
    return new Upgrade().loadClass(Version1.class.getName()).getField("TAG").get(null);
  }

  @SuppressWarnings("unchecked") // Only that value is put in.
  static Class<Object> typeOf(Object value) {
    return (Class<Object>) value.getClass();
  }

  static Object upgraded() throws ReflectiveOperationException {
    Class<?> type = new Upgrade().loadClass(Version1.class.getName());
    return requireNonNull(((Supplier<?>) type.getConstructor().newInstance()).get());
  }

  /** As in {@link Release}. */
  private static final class Upgrade extends ClassLoader {
    Upgrade() {
      super(ChangedRecords.class.getClassLoader());
    }

    @Override
    protected synchronized Class<?> loadClass(String name, boolean resolve)
        throws ClassNotFoundException {
      if (!name.startsWith(Version1.class.getName())) {
        return super.loadClass(name, resolve);
      }
      Class<?> loaded = findLoadedClass(name);
      if (loaded != null) {
        return loaded;
      }
      byte[] code = upgraded(name.replace('.', '/') + ".class");
      return defineClass(name, code, 0, code.length);
    }

    /** Like any real loader, it shows the class files that it defines its classes from. */
    @Override
    public @Nullable InputStream getResourceAsStream(String file) {
      return file.startsWith(Version1.class.getName().replace('.', '/'))
          ? new ByteArrayInputStream(upgraded(file))
          : super.getResourceAsStream(file);
    }

    private byte[] upgraded(String file) {
      String other = file.replace("Version1", "Version2");
      try (InputStream in = requireNonNull(super.getResourceAsStream(other))) {
        String text = new String(in.readAllBytes(), ISO_8859_1);
        return text.replace("Version2", "Version1").getBytes(ISO_8859_1);
      } catch (IOException failure) {
        throw new UncheckedIOException(failure);
      }
    }
  }
}
