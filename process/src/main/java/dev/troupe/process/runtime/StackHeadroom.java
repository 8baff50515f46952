package dev.troupe.process.runtime;

import static java.lang.constant.ConstantDescs.MTD_void;

import java.lang.classfile.ClassFile;
import java.lang.classfile.CodeBuilder;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDescs;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;

/**
 * Makes a stack overflow happen before a request to the runtime, not in the middle of it, where it
 * could leave another process half woken or half linked.
 *
 * <p>It calls a method with 16 KiB of local variables. The JVM checks on entry that such a frame
 * would fit, even in compiled code, which must be able to fall back to the interpreter. That takes
 * a few stores. The method is generated because Java source cannot ask for a frame's size.
 */
final class StackHeadroom {
  private static final int LOCAL_SLOTS = 2048;

  /** Enough bytecode to keep the compilers from inlining the method. */
  private static final int PADDING = 400;

  private static final MethodHandle LARGE_FRAME = generate();

  /** Never true, but the compiler cannot know, so it keeps a way back to the interpreter. */
  static boolean never;

  private StackHeadroom() {}

  /** Throws {@link StackOverflowError} unless the runtime has room to work. */
  static void require() {
    try {
      LARGE_FRAME.invokeExact();
    } catch (Error error) {
      throw error;
    } catch (Throwable impossible) {
      throw new AssertionError(impossible);
    }
  }

  private static MethodHandle generate() {
    byte[] bytes =
        ClassFile.of()
            .build(
                ClassDesc.of(StackHeadroom.class.getName() + "Frame"),
                type ->
                    type.withMethodBody(
                        "enter", MTD_void, ClassFile.ACC_STATIC, StackHeadroom::body));
    try {
      var frame = MethodHandles.lookup().defineHiddenClass(bytes, true);
      return frame.findStatic(frame.lookupClass(), "enter", MethodType.methodType(void.class));
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("Cannot make the stack probe", e);
    }
  }

  private static void body(CodeBuilder code) {
    code.getstatic(ClassDesc.of(StackHeadroom.class.getName()), "never", ConstantDescs.CD_boolean);
    code.ifThen(
        then -> {
          then.iconst_0().istore(LOCAL_SLOTS);
          then.invokestatic(ClassDesc.of(Thread.class.getName()), "yield", MTD_void);
          for (int i = 0; i < PADDING; i++) {
            then.nop();
          }
        });
    code.return_();
  }
}
