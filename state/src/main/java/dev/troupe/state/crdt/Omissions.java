package dev.troupe.state.crdt;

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
    return Places.first(leafLength(place), place);
  }

  /** The length of that leaf. */
  public static int leafLength(Bytes place) {
    int typeLength = Places.rootLength(place) - 1;
    int end = typeLength + 1;
    // Each map in the type adds one segment, and so does a set, which can only come last.
    for (int at = 0; has(place, at, "map<") || has(place, at, "set<"); ) {
      end = Places.childLength(place, end);
      do {
        at++;
      } while (at < typeLength && place.get(at - 1) != ',');
    }
    return end;
  }

  /** The NUL that ends the type is in no word. */
  private static boolean has(Bytes place, int at, String word) {
    for (int i = 0; i < word.length(); i++) {
      if (place.get(at + i) != word.charAt(i)) {
        return false;
      }
    }
    return true;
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
    int leafLength = leafLength(place);
    return leafLength == place.length()
        ? OmittedFields.NONE
        : new OmittedFields(Bytes.copyOf(Places.segment(place, leafLength)));
  }
}
