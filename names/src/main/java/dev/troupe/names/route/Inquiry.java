package dev.troupe.names.route;

import dev.troupe.process.Reason;
import dev.troupe.process.runtime.AnyPid;
import java.util.function.Consumer;

/** An empty parcel, which is sent only to learn who takes it. */
record Inquiry(long deadline, Consumer<AnyPid<Object>> found, Consumer<Reason> failed)
    implements Parcel {
  @Override
  public void hand(Binding binding) {
    found.accept(binding.holder);
  }

  @Override
  public void fail(Reason reason) {
    failed.accept(reason);
  }
}
