package dev.troupe.cluster.codec;

import dev.troupe.process.Bytes;
import dev.troupe.process.InvalidMessageException;
import dev.troupe.process.message.Flaw;
import dev.troupe.process.message.Scalar;
import dev.troupe.process.message.Shape;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Encodes and decodes values of registered types. Thread-safe.
 *
 * <p><b>Equal values give equal bytes</b>, on every node and at every start, so the bytes can be
 * keys.
 *
 * <p>Classes, fields and enum constants are known by their names, so each may be added, removed or
 * reordered. Only a class with a {@link dev.troupe.process.TypeName} may be renamed. A field that
 * the reader lacks is skipped. One that the writer lacks reads as zero or false, also in a box, an
 * empty string, {@code Bytes}, collection or {@code Optional}, or else null. A field whose type has
 * changed is unreadable, and never read as another value.
 *
 * <p>The {@linkplain #encodeBriefly(Object) brief form} leaves those defaults out, so a new field
 * changes no bytes of a key until it is used.
 */
public final class Codec {
  /** The most bytes that one value may take. */
  public static final int MAX_BYTES = 72 << 20;

  final Registry registry = new Registry();
  final PidFormat pids;
  private final UnknownParts unknownParts = new UnknownParts(registry);

  /** A codec that refuses pids. */
  public Codec() {
    this.pids = new PidFormat(null);
  }

  /** A codec whose values may hold pids. */
  public Codec(PidMapping mapping) {
    this.pids = new PidFormat(mapping);
  }

  /**
   * Admits these types and every record and enum that they name: the members of a sealed interface,
   * the types of fields, and type arguments, such as the {@code Reply} of a {@code Pid<Reply>}.
   * What a field of type {@code Object} or of an open interface may hold must be registered itself.
   * Strings, numbers and the other built-in types need no registering.
   *
   * @throws IllegalArgumentException if a type can never be encoded
   */
  public Codec register(Class<?>... types) {
    for (Class<?> type : types) {
      registry.add(type);
    }
    return this;
  }

  /**
   * The bytes of a value. Any {@code List}, {@code Set} or {@code Map} will do, but comes back as
   * an immutable one.
   *
   * @throws InvalidMessageException naming the field that cannot be encoded
   */
  public byte[] encode(Object value) {
    Output out = new Output();
    encode(value, out);
    return out.toArray();
  }

  /** Appends the bytes of a value. If this throws, {@code out} is as it was. */
  public void encode(Object value, Output out) {
    int start = out.size();
    try {
      ValueWriters.write(out, Objects.requireNonNull(value), this, 0);
      if (out.size() - start > MAX_BYTES) {
        throw tooLarge();
      }
    } catch (Flaw flaw) {
      out.resize(start);
      throw flaw.in(value);
    }
  }

  /**
   * The bytes of a value that is to be stored, once they have been seen to give that value again.
   *
   * @throws InvalidMessageException naming the field that cannot be encoded or read back
   */
  public Bytes encodeStored(Object value) {
    Output out = new Output();
    encodeStored(value, out);
    return Bytes.copyOf(out.array(), 0, out.size());
  }

  /** Appends the bytes of a value that is {@linkplain #encodeStored(Object) to be stored}. */
  public void encodeStored(Object value, Output out) {
    int start = out.size();
    out.mayReadOtherwise = false;
    encode(value, out);
    if (out.mayReadOtherwise) {
      ReadBack.check(
          this, value, () -> decode(out.array(), start, out.size() - start, Object.class));
    }
  }

  /** The bytes of a value without the fields that hold their default. */
  public byte[] encodeBriefly(Object value) {
    Output out = new Output();
    encodeBriefly(value, out);
    return out.toArray();
  }

  /** Appends the {@linkplain #encodeBriefly(Object) brief form} of a value. */
  public void encodeBriefly(Object value, Output out) {
    out.isBrief = true;
    try {
      encode(value, out);
    } finally {
      out.isBrief = false;
    }
  }

  /**
   * The brief form of an element or a key, which a new field must not change. A field that was left
   * out reads as the default of whatever type it has by then, so keep {@link #omittedFrom} beside
   * the bytes.
   */
  public byte[] encodeKey(Object value) {
    return encodeKey(value, true);
  }

  private byte[] encodeKey(Object value, boolean isBrief) {
    Output out = new Output();
    out.isKey = true;
    out.isBrief = isBrief;
    encode(value, out);
    return out.toArray();
  }

  /** The way back from {@link #encodeKey(Object)}. */
  public <T> T decodeKey(byte[] bytes, Class<T> type) {
    Input in = new Input().wrap(bytes, 0, bytes.length);
    in.isStored = true;
    in.isKey = true;
    return decodeAll(in, type);
  }

  /**
   * Like {@link #encodeKey(Object)}, once the bytes have been seen to give that value again.
   *
   * @throws InvalidMessageException naming the field that cannot be encoded or read back
   */
  public byte[] encodeStoredKey(Object value) {
    byte[] bytes = encodeKey(value);
    if (!(Shape.of(value.getClass()) instanceof Scalar)) {
      ReadBack.check(this, value, () -> decodeKey(bytes, Object.class));
    }
    return bytes;
  }

  /** What the bytes of a {@linkplain #encodeKey(Object) key} leave out. */
  public OmittedFields omittedFrom(Object value) {
    return OmittedFields.in(ValueTree.parse(encodeKey(value, false)), registry);
  }

  /** Whether {@link #spelledOut} can change a key of any registered class. */
  public boolean maySpellOut() {
    return registry.tellsMissingFromOmitted;
  }

  /** Whether it can change this key, so that two values may be stored under its bytes. */
  public boolean maySpellOut(byte[] key) {
    return maySpellOut() && unknownParts.isAmbiguous(ValueTree.parse(key));
  }

  /**
   * Bytes that read by themselves as a stored key does with the fields that it left out. They are
   * the key itself, unless it lacks a field that reads otherwise if its writer did not have it: a
   * {@code Collection}, or a property with a default argument.
   *
   * @throws DecodeException if such a key is unreadable, or does not read the same each time
   */
  public byte[] spelledOut(byte[] key, OmittedFields omitted) {
    ValueTree brief = ValueTree.parse(key);
    if (!unknownParts.isAmbiguous(brief)) {
      return key;
    }
    byte[] whole = omitted.restoreIn(brief).encode().toArray();
    Object value = decodeStored(whole, Object.class);
    byte[] own = encodeKey(value);
    if (!Arrays.equals(own, key)
        && !Arrays.equals(own, encodeKey(decodeStored(whole, Object.class)))) {
      throw new DecodeException(
          "A stored %s lacks a property whose default argument varies, which an element or key may not"
              .formatted(value.getClass().getName()));
    }
    return own;
  }

  /**
   * Makes sure that the keys from which some fields were left out read rightly here.
   *
   * @throws DecodeException if a field has another type in this version
   */
  public void check(OmittedFields omitted, Supplier<List<byte[]>> keys) {
    omitted.check(registry, keys);
  }

  /**
   * The value that {@code bytes} hold.
   *
   * @throws DecodeException if they hold anything but one value of {@code type}
   */
  public <T> T decode(byte[] bytes, Class<T> type) {
    return decode(bytes, 0, bytes.length, type);
  }

  /** Like {@link #decode(byte[], Class)}, for a part of an array. */
  public <T> T decode(byte[] bytes, int offset, int length, Class<T> type) {
    return decodeAll(new Input().wrap(bytes, offset, length), type);
  }

  private <T> T decodeAll(Input in, Class<T> type) {
    T value = decode(in, type);
    if (in.remaining() > 0) {
      throw new DecodeException(in.remaining() + " bytes follow the value");
    }
    return value;
  }

  /** Reads the next value, and leaves what follows it. */
  public <T> T decode(Input in, Class<T> type) {
    @Nullable Object value = ValueReaders.read(in, Expected.ANYTHING, this, 0);
    if (!type.isInstance(value)) {
      throw new DecodeException(Expected.mismatch(type, value));
    }
    return type.cast(Objects.requireNonNull(value));
  }

  /**
   * Reads the next value, unless it has a record that is not {@linkplain
   * dev.troupe.process.message.RecordCode#isPlain plain}, and so might take long.
   *
   * @return null if it has, in which case {@code in} is left somewhere within the value
   */
  public @Nullable Object decodeIfPlain(Input in) {
    // Most such values are known by their outermost record, and that spares the exception.
    if (in.peekByte() == ValueKind.RECORD && !registry.get(in.peekIntAfterByte()).isPlain()) {
      return null;
    }
    in.onlyPlain = true;
    try {
      return decode(in, Object.class);
    } catch (DecodeException failure) {
      if (failure != RecordFormat.NOT_PLAIN) {
        throw failure;
      }
      return null;
    } finally {
      in.onlyPlain = false;
    }
  }

  /**
   * Like {@link #decode(byte[], Class)}, for a stored value. That may declare a collection such as
   * {@code SortedSet}, which no write takes.
   */
  public <T> T decodeStored(byte[] bytes, Class<T> type) {
    Input in = new Input().wrap(bytes, 0, bytes.length);
    in.isStored = true;
    return decodeAll(in, type);
  }

  /**
   * Tells apart the stored keys that this version reads as one. It is equal for two of them only if
   * they agree in their unknown fields, written or left out.
   */
  public List<Bytes> unknownIdentity(byte[] key, OmittedFields omitted) {
    ValueTree value = parseWithoutDefaults(Bytes.copyOf(key));
    return List.of(
        unknownParts.isKnown(value) ? Bytes.EMPTY : value.encode(),
        omitted.tellingApart(value, registry).encoded());
  }

  /**
   * Whether {@link #decode(byte[], Class)} would meet a record or enum in these bytes that is not
   * registered. It runs none of the application's code.
   */
  public boolean hasUnregisteredType(byte[] bytes) {
    return unknownParts.hasUnregisteredType(ValueTree.parse(bytes));
  }

  /**
   * The bytes to store in place of some values, so that nothing is erased that only another version
   * knows: {@code written}, with their unknown fields at the same places.
   *
   * @throws DecodeException if one has no place there, or the values disagree about one, or have a
   *     constant or type that this version cannot read
   */
  public Bytes withUnknownPartsOf(List<Bytes> replaced, Bytes written) {
    List<ValueTree> stored = replaced.stream().map(this::parseWithoutDefaults).toList();
    if (stored.stream().allMatch(unknownParts::isKnown)) {
      return written;
    }
    ValueTree next = parseWithoutDefaults(written);
    boolean isOfJava =
        replaced.stream().allMatch(old -> unknownParts.isOfJava(ValueTree.parse(old.toArray())));
    List<Bytes> results =
        stored.stream()
            .map(old -> unknownParts.carryOver(old, next))
            .map(carried -> unknownParts.withDefaults(carried, isOfJava))
            .map(ValueTree::encode)
            .distinct()
            .toList();
    if (results.size() > 1) {
      throw new DecodeException("concurrent values differ in what only another version knows");
    }
    return results.getFirst();
  }

  /**
   * What this version knows of the records in a value, and of the enums in their fields or in it.
   */
  public Vocabulary vocabularyOf(Bytes value) {
    return Vocabulary.of(List.of(value), true, registry);
  }

  /** What it knows of the records in some elements or keys. No constant of those is skipped. */
  public Vocabulary vocabularyOfKeys(List<Bytes> keys) {
    return Vocabulary.of(keys, false, registry);
  }

  private ValueTree parseWithoutDefaults(Bytes value) {
    return unknownParts.withoutDefaults(ValueTree.parse(value.toArray()));
  }

  /** The name of the registered type with this {@linkplain DecodeException#unregisteredType id}. */
  public Optional<String> nameOf(int type) {
    return Optional.ofNullable(registry.find(type)).map(format -> format.type.getName());
  }

  static Flaw tooLarge() {
    return new Flaw("takes more than " + (MAX_BYTES >> 20) + " MiB; send it in pieces");
  }
}
