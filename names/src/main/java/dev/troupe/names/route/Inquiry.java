package dev.troupe.names.route;

import dev.troupe.process.Reason;
import dev.troupe.process.runtime.AnyPid;
import java.util.function.Consumer;

/** An empty parcel, which is sent only to learn who takes it. */
record Inquiry(long deadline, Consumer<AnyPid<Object>> found, Consumer<Reason> failed)
    implements Parcel {
  @Override
  public void hand(AnyPid<Object> holder) {
    found.accept(holder);
  }

  @Override
  public void fail(Reason reason) {
    failed.accept(reason);
  }
}
