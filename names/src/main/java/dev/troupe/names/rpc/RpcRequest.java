package dev.troupe.names.rpc;

import dev.troupe.names.wire.NamesAnswer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * Takes the answer to a question that should not be acted on once it is no longer wanted.
 *
 * @param transferable whether another node could be asked instead, should this one go silent
 */
public record RpcRequest(BooleanSupplier wanted, boolean transferable, Consumer<NamesAnswer> then)
    implements Consumer<NamesAnswer> {
  @Override
  public void accept(NamesAnswer answer) {
    then.accept(answer);
  }
}
