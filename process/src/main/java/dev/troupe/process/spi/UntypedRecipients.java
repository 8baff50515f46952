package dev.troupe.process.spi;

import dev.troupe.process.message.Messages;
import dev.troupe.process.message.Traced;

/**
 * The rule for names and entities. Other nodes know them without their type arguments, so another
 * version would get elements of the wrong type.
 */
public final class UntypedRecipients {
  private UntypedRecipients() {}

  /**
   * Refuses a message whose type has arguments. A call's pid passes, but nothing says what it
   * takes, so the same rule fails that call at its reply.
   */
  public static void admit(Object message, Object recipient) {
    Messages.requireNoTypeArguments(message, recipient);
    if (Traced.unwrap(message) instanceof AnyPid<?> pid) {
      pid.convertReply(UntypedRecipients::checkedReply);
    }
  }

  private static Object checkedReply(Object reply) {
    Messages.requireNoTypeArguments(reply, "a call whose request was nothing but its pid");
    return reply;
  }
}
