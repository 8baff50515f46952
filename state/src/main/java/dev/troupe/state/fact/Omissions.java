package dev.troupe.state.fact;

import dev.troupe.cluster.codec.OmittedFields;
import dev.troupe.process.Bytes;

/**
 * An element or a map's key leaves out the fields that hold their default, so that a new field does
 * not move it. Its rows name those fields in one more segment, just below their <em>leaf</em>: the
 * place of the element, register, flag or counter. So a version in which such a field has another
 * type finds those rows, and can tell that they are not of its own value.
 */
public final class Omissions {
  private Omissions() {}

  /** The place at which a leaf's rows are written. */
  public static Bytes below(Bytes leaf, OmittedFields omitted) {
    return omitted.isEmpty() ? leaf : Places.child(leaf, omitted.encoded().toArray());
  }

  /** The leaf within which a place lies. */
  public static Bytes leafOf(Bytes place) {
    String type = Places.type(place);
    int end = Places.rootLength(place);
    // Each map in the type adds one segment, and so does a set, which can only come last.
    for (int at = 0; type.startsWith("map<", at) || type.startsWith("set<", at); ) {
      end = Places.childToward(place, end).length();
      int comma = type.indexOf(',', at);
      at = comma < 0 ? type.length() : comma + 1;
    }
    return end == place.length() ? place : Bytes.copyOf(place.toArray(), 0, end);
  }

  /** What the elements and keys above a row have left out. */
  public static OmittedFields of(Row row) {
    if (Row.isEphemeral(row.writer())) {
      return OmittedFields.NONE;
    }
    return at(Share.isRowOfAny(row) ? Share.of(row).counterPlace() : row.asWritten().place());
  }

  /** The same for a place that {@link #below} has made. */
  public static OmittedFields at(Bytes place) {
    int leafLength = leafOf(place).length();
    return leafLength == place.length()
        ? OmittedFields.NONE
        : new OmittedFields(Bytes.copyOf(Places.segment(place, leafLength)));
  }
}
