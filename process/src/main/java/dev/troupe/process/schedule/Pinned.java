package dev.troupe.process.schedule;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import org.jspecify.annotations.Nullable;

/**
 * Runs code on a virtual thread that keeps its carrier throughout, also when it waits for a lock.
 * Had it let go, it might wait for seconds behind threads that spin, and hold up the node's pings.
 *
 * <p>Java has no call for that, but a thread is pinned while it has a native frame on its stack. So
 * the code is called through a native stub.
 */
final class Pinned {
  private static final MethodHandle THROUGH_STUB = link();
  private static final ThreadLocal<Pinned> OF_THREAD = ThreadLocal.withInitial(Pinned::new);

  private @Nullable Runnable body;
  private @Nullable Throwable thrown;

  private Pinned() {}

  /** Runs {@code body}, and passes on what it throws. */
  static void run(Runnable body) {
    Pinned call = OF_THREAD.get();
    call.body = body;
    call.thrown = null;
    try {
      THROUGH_STUB.invokeExact();
    } catch (Throwable thrown) {
      throw Libc.unchecked(thrown);
    }
    if (call.thrown != null) {
      throw Libc.unchecked(call.thrown);
    }
  }

  /** Whatever is thrown into a native frame ends the JVM. */
  @SuppressWarnings("UnusedMethod") // The stub calls it.
  private static void enter() {
    Pinned call = OF_THREAD.get();
    try {
      if (call.body != null) {
        call.body.run();
      }
    } catch (Throwable thrown) {
      call.thrown = thrown;
    }
  }

  @SuppressWarnings("restricted")
  private static MethodHandle link() {
    try {
      MethodHandle enter =
          MethodHandles.lookup()
              .findStatic(Pinned.class, "enter", MethodType.methodType(void.class));
      Linker linker = Linker.nativeLinker();
      var nothing = FunctionDescriptor.ofVoid();
      return linker.downcallHandle(linker.upcallStub(enter, nothing, Arena.global()), nothing);
    } catch (ReflectiveOperationException missing) {
      throw new LinkageError("Pinned.enter is missing", missing);
    }
  }
}
