package dev.troupe.tidewire.chat.session;

import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.tidewire.chat.session.ArrearsModel.Kind;
import dev.troupe.tidewire.chat.session.ArrearsModel.Shape;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Seeded stories of the {@link ArrearsModel}, for each kind of client. */
class ArrearsTest {
  @ParameterizedTest
  @EnumSource
  void aClientGetsEveryPostOnceAndNoGapWhileNothingIsLost(Kind kind) throws Exception {
    run(new Shape(kind, 2, 1000, false), 400, 120);
  }

  @ParameterizedTest
  @EnumSource
  void aGapStandsForPostsThatHaveExpiredOrAreWithheld(Kind kind) throws Exception {
    run(new Shape(kind, 2, 1000, true), 400, 120);
  }

  @ParameterizedTest
  @EnumSource
  void andForStaysThatAreForgotten(Kind kind) throws Exception {
    var models = new ArrayList<>(run(new Shape(kind, 2, 1, false), 400, 120));
    models.addAll(run(new Shape(kind, 3, 3, true), 400, 120));

    assertThat(models).anyMatch(it -> it.forgettings > 0);
  }

  @ParameterizedTest
  @EnumSource
  void aCursorHoldsTheEndsThatWereToldOutOfTurn(Kind kind) throws Exception {
    assertThat(run(new Shape(kind, 30, 1000, false), 20, 1000)).anyMatch(it -> it.fullCursors > 0);
  }

  private static List<ArrearsModel> run(Shape shape, int seeds, int steps) throws Exception {
    var models = new ArrayList<ArrearsModel>();
    for (int seed = 0; seed < seeds; seed++) {
      var model = new ArrearsModel(shape, seed);
      try {
        model.run(steps);
      } catch (AssertionError broken) {
        throw new AssertionError(
            shape + ", seed " + seed + ":\n" + String.join("\n", model.story), broken);
      }
      models.add(model);
    }
    return models;
  }
}
