package dev.troupe.log.runtime;

import dev.troupe.log.blocks.Reads;
import dev.troupe.log.wire.Amendment;
import dev.troupe.process.Bytes;
import java.util.HashMap;
import java.util.Map;
import java.util.OptionalLong;

/**
 * The amendments of a page that {@linkplain Amendment#carried carry} a copy of a record below it. A
 * reader must not get that copy once the record is gone.
 */
final class CarriedCopies {
  private final Map<Long, Amendment> byOffset = new HashMap<>();

  CarriedCopies(Reads.Found page) {
    page.blocks().forEach(it -> byOffset.putAll(Amendment.allIn(it).tailMap(page.after(), false)));
    byOffset.values().removeIf(it -> it.carried() == 0 || it.carried() > page.after());
  }

  OptionalLong lowestCarried() {
    return byOffset.values().stream().mapToLong(Amendment::carried).min();
  }

  /** What to show in place of those whose records are gone, by their offsets. */
  Map<Long, Bytes> outliving(long goneThrough) {
    var instead = new HashMap<Long, Bytes>();
    byOffset.forEach(
        (offset, it) -> {
          if (it.carried() <= goneThrough
              && it.replacements().get(Amendment.ITSELF) instanceof Bytes form) {
            instead.put(offset, form);
          }
        });
    return instead;
  }
}
