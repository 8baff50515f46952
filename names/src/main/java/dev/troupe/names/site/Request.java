package dev.troupe.names.site;

import dev.troupe.names.wire.Answer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * Takes the answer to a question that should not be acted on once it is no longer wanted.
 *
 * @param transferable whether another node could be asked instead, should this one go silent
 */
public record Request(BooleanSupplier wanted, boolean transferable, Consumer<Answer> then)
    implements Consumer<Answer> {
  @Override
  public void accept(Answer answer) {
    then.accept(answer);
  }
}
