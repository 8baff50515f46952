package dev.troupe.names.site;

import dev.troupe.names.wire.Answer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/** Takes the answer to a question that should not be acted on once it is no longer wanted. */
public record Request(BooleanSupplier wanted, Consumer<Answer> then) implements Consumer<Answer> {
  @Override
  public void accept(Answer answer) {
    then.accept(answer);
  }
}
