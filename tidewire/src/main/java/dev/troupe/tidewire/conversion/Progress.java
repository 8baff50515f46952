package dev.troupe.tidewire.conversion;

import dev.troupe.process.TypeName;
import java.util.Comparator;

/**
 * How far the conversion has come. It is stored after each page.
 *
 * @param after in a stage that goes by keys, the last that is done. In one that goes by shards, how
 *     many are. Once all is done, it is empty unless there was nothing to convert
 */
@TypeName("tidewire.ConversionProgress")
record Progress(Stage stage, String after) {
  static final Progress NONE = new Progress(Stage.CONVERT_NOTED, "");

  /** Whatever was stored is true, so of concurrent values any in the latest stage will do. */
  static final Comparator<Progress> BY_STAGE = Comparator.comparing(Progress::stage);

  /** The users with notes come first, since only a user's first conversion counts. */
  @TypeName("tidewire.ConversionStage")
  enum Stage {
    CONVERT_NOTED,
    CONVERT_MEMBERS,
    CONVERT_FORMER_MEMBERS,
    DROP_NOTES,
    DROP_JOINS,
    DROP_SPANS,
    DONE
  }

  /** That of a cluster which has begun without earlier memberships. */
  static Progress ofANewCluster(String name) {
    return new Progress(Stage.DONE, "new: " + name);
  }

  boolean isOfANewCluster() {
    return stage == Stage.DONE && !after.isEmpty();
  }

  boolean areAllConverted() {
    return stage.compareTo(Stage.DROP_NOTES) >= 0;
  }

  Progress nextStage() {
    return new Progress(Stage.values()[stage.ordinal() + 1], "");
  }
}
