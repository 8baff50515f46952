package dev.troupe.state.simulation;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.Objects.requireNonNull;

import dev.troupe.state.SharedRegister;
import dev.troupe.state.State;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;

/**
 * One version of an application that stores devices. The classes of {@link Release2} are loaded
 * under the names of those of {@link Release1}, so the two are one application before and after an
 * upgrade.
 */
public interface Release {
  Release OLD = new Release1();
  Release NEW = upgraded();

  /** What the two versions of a stored record have in common. */
  interface Device {
    int count();

    /** The same device with another count, in the record itself and in those within it. */
    Device withCount(int count);

    /** The values of all that only the new version knows. */
    List<String> novelties();
  }

  /** A device with a count of zero and, in the new version, a value in each new field. */
  Device create();

  /** A lamp with a count of zero. Both versions know its fields, but not all its constants. */
  Device createLamp();

  default SharedRegister<Device> register(State state, String key) {
    return registerOf(create(), state, key);
  }

  default SharedRegister<Device> lampRegister(State state, String key) {
    return registerOf(createLamp(), state, key);
  }

  @SuppressWarnings("unchecked") // Only devices of that class are put in.
  private static SharedRegister<Device> registerOf(Device sample, State state, String key) {
    return state.register(key, (Class<Device>) sample.getClass());
  }

  /** The application before the upgrade. */
  final class Release1 implements Release {
    record Sensor(int reading) {}

    record Twin(int count, Sensor main, List<Sensor> spares, Map<String, Sensor> named)
        implements Device {
      @Override
      public Device withCount(int next) {
        return new Twin(next, new Sensor(next), spares, Map.of("roof", new Sensor(next)));
      }

      @Override
      public List<String> novelties() {
        return List.of();
      }
    }

    @Override
    public Device create() {
      var sensor = new Sensor(0);
      return new Twin(0, sensor, List.of(new Sensor(1)), Map.of("roof", sensor));
    }

    enum Light {
      ON
    }

    record Lamp(int count, Light light) implements Device {
      @Override
      public Device withCount(int next) {
        return new Lamp(next, light);
      }

      @Override
      public List<String> novelties() {
        return List.of();
      }
    }

    @Override
    public Device createLamp() {
      return new Lamp(0, Light.ON);
    }
  }

  /** It adds fields to a twin and its sensors, an enum, and a constant for lamps. */
  final class Release2 implements Release {
    enum Mode {
      ON,
      ASLEEP
    }

    record Sensor(int reading, String unit) {}

    record Twin(
        int count,
        String owner,
        Mode mode,
        Sensor main,
        List<Sensor> spares,
        Map<String, Sensor> named)
        implements Device {
      @Override
      public Device withCount(int next) {
        return new Twin(next, owner, mode, main, spares, named);
      }

      @Override
      public List<String> novelties() {
        String roof = requireNonNull(named.get("roof")).unit();
        return List.of(owner, String.valueOf(mode), main.unit(), spares.getFirst().unit(), roof);
      }
    }

    @Override
    public Device create() {
      return new Twin(
          0,
          "alice",
          Mode.ASLEEP,
          new Sensor(0, "volts"),
          List.of(new Sensor(0, "amperes")),
          Map.of("roof", new Sensor(0, "lux")));
    }

    enum Light {
      ON,
      DIMMED
    }

    record Lamp(int count, Light light) implements Device {
      @Override
      public Device withCount(int next) {
        return new Lamp(next, light);
      }

      @Override
      public List<String> novelties() {
        return List.of(String.valueOf(light));
      }
    }

    @Override
    public Device createLamp() {
      return new Lamp(0, Light.DIMMED);
    }
  }

  /** Loads {@link Release2} as {@link Release1}. The names are equally long, so nothing shifts. */
  final class Upgrade extends ClassLoader {
    private Upgrade() {
      super(Release.class.getClassLoader());
    }

    @Override
    protected synchronized Class<?> loadClass(String name, boolean resolve)
        throws ClassNotFoundException {
      if (!name.startsWith(Release1.class.getName())) {
        return super.loadClass(name, resolve);
      }
      Class<?> loaded = findLoadedClass(name);
      if (loaded != null) {
        return loaded;
      }
      String file = name.replace("Release1", "Release2").replace('.', '/') + ".class";
      try (InputStream in = requireNonNull(getResourceAsStream(file))) {
        String text = new String(in.readAllBytes(), ISO_8859_1);
        byte[] code = text.replace("Release2", "Release1").getBytes(ISO_8859_1);
        return defineClass(name, code, 0, code.length);
      } catch (IOException failure) {
        throw new UncheckedIOException(failure);
      }
    }
  }

  private static Release upgraded() {
    try {
      Class<?> type = new Upgrade().loadClass(Release1.class.getName());
      return (Release) type.getConstructor().newInstance();
    } catch (ReflectiveOperationException failure) {
      throw new IllegalStateException(failure);
    }
  }
}
