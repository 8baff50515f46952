package dev.troupe.cluster.codec;

import dev.troupe.process.message.Component;
import dev.troupe.process.spi.AnyPid;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Lets another version answer a call whose pid is in a field with a wildcard. The call may take
 * more than that lower bound, so it cannot convert every reply. The field keeps its {@link
 * ValueClassMarks}, and further marks give the number of the call's {@linkplain
 * AnyPid#convertingTwin twin}. Only a reader whose own marks differ takes that in the call's place.
 */
final class TwinMarks {
  /** A field of type pid, with the contents of its marks by their tags. */
  private record PidField(
      Component field,
      Map<Integer, Integer> marks,
      List<Integer> twinTags,
      @Nullable UnaryOperator<Object> conversion) {}

  private final List<PidField> fields = new ArrayList<>(0);
  private final List<PidField> wildcards = new ArrayList<>(0);

  /** The {@code conversion} is null unless the field has a wildcard. */
  void add(
      Component field, Map<Integer, Integer> marks, @Nullable UnaryOperator<Object> conversion) {
    List<Integer> twinTags =
        IntStream.range(0, Long.BYTES)
            .mapToObj(part -> ValueClassMarks.tagOf(field.name() + " twin", part))
            .toList();
    fields.add(new PidField(field, marks, twinTags, conversion));
    if (conversion != null) {
      wildcards.add(fields.getLast());
    }
  }

  void write(Output out, Object record) {
    for (int index = 0; index < wildcards.size(); index++) {
      PidField it = wildcards.get(index);
      long twin =
          it.field.of(record) instanceof AnyPid<?> pid && it.conversion != null
              ? pid.convertingTwin(it.conversion)
              : 0;
      for (int part = 0; twin != 0 && part < Long.BYTES; part++) {
        out.writeInt(it.twinTags.get(part) << Byte.SIZE | ValueKind.DEFAULT)
            .writeByte((int) (twin >>> part * Byte.SIZE) & 0xFF);
      }
    }
  }

  /**
   * Changes a record's fields and marks to what a writer of this version would have sent, if that
   * had put the twins there. Returns whether there was any to put.
   */
  boolean putTwinsInto(byte[] record, int depth) {
    Map<Integer, Integer> marksAt = new HashMap<>();
    Map<Integer, Integer> numbersAt = new HashMap<>();
    Input in = new Input().wrap(record, 0, record.length);
    while (!ValueKind.isEnd(in.peekByte())) {
      int header = in.readInt();
      int at = in.advance(0);
      switch (header & 0xFF) {
        case ValueKind.DEFAULT -> marksAt.put(header >>> Byte.SIZE, at);
        case ValueKind.PID -> numbersAt.put(header >>> Byte.SIZE, at + Long.BYTES);
        case ValueKind.REPLY_PID -> numbersAt.put(header >>> Byte.SIZE, at + 2 * Long.BYTES);
        default -> {}
      }
      Skipper.skip(header & 0xFF, in, ValueReaders.deeper(depth));
    }
    boolean hasPut = false;
    for (PidField it : fields) {
      if (numbersAt.get(ValueKind.tag(it.field.name())) instanceof Integer numberAt
          && marksAt.keySet().containsAll(it.twinTags)
          && makeOwn(it.marks, record, marksAt)) {
        long twin = 0;
        for (int tag : it.twinTags.reversed()) {
          twin = twin << Byte.SIZE | (record[marksAt.getOrDefault(tag, 0)] & 0xFF);
        }
        Output.LONG.set(record, (int) numberAt, twin);
        hasPut = true;
      }
    }
    return hasPut;
  }

  /** Returns whether any mark was another. */
  private static boolean makeOwn(
      Map<Integer, Integer> own, byte[] record, Map<Integer, Integer> marksAt) {
    boolean differs = false;
    for (var mark : own.entrySet()) {
      if (marksAt.get(mark.getKey()) instanceof Integer at) {
        differs |= record[at] != mark.getValue().byteValue();
        record[at] = mark.getValue().byteValue();
      }
    }
    return differs;
  }
}
