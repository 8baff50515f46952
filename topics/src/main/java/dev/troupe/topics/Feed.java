package dev.troupe.topics;

import dev.troupe.process.Pid;
import java.util.List;
import java.util.function.Function;

/** A subscription whose process {@linkplain Subscribable#feed forwards} to readers. */
public interface Feed extends Subscription {
  /**
   * Has the feed say again where the topic stands, or that it is suspended. Call it when the
   * forwarder has a new reader, which would otherwise wait for the next message. Other readers take
   * no notice. Calls that come before the forwarder has handled the first answer share it.
   */
  void repeatHead();

  /**
   * Says that, until the next call or {@link #cancel}, all that the forwarder does with an {@link
   * Event.Published} is to send these readers what {@code toMessage} makes of it. The feed then
   * does that itself, and the forwarder takes no turn. Call it in a handler of the forwarder.
   *
   * <p>The forwarder still gets every other update. It also gets the message while it has other
   * mail, or a reader has much, is on another node, or is one of more than 24. So the readers see
   * all that it sends, and its death, in the same order as without this. A message that passes it
   * by does not end its {@linkplain dev.troupe.process.Context#idleTimeout idle timeout}.
   *
   * @param readers none to end the loan. One whose behaviour is a {@link Sink} is cheaper still.
   * @param toMessage runs in a reader. Those who share the function object may share its result.
   */
  <E, R> void lend(List<? extends Pid<R>> readers, Function<Update<E>, ? extends R> toMessage);
}
