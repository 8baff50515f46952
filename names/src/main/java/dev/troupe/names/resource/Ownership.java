package dev.troupe.names.resource;

/** One hold on a name, as its {@link Resource} sees it. Thread-safe. */
public interface Ownership {
  /** The id of the kept process. */
  String id();

  /** Whether no other node can hold the name just now. */
  boolean isValid();

  /**
   * Whether it is invalid by a failure. A name that is given up in order is invalid a moment before
   * {@link Resource#onReleased} can say why. Ask only until that has returned.
   */
  boolean isLost();

  /**
   * The resource can be used, so the process may run. It calls this within a bounded time, and may
   * do so before {@link Resource.Factory#onHeld} returns. See also {@link Resource#wake}.
   */
  void onReady();

  /**
   * The resource cannot go on, or cannot be made ready. The name is given up as if its lease had
   * run out: the process dies with {@code NAME_LOST}, and is started again under a new hold.
   */
  void giveUp();

  /**
   * The process has made a write that the resource has yet to finish. A move or a stop keeps the
   * name until {@link #endWrite}, which must follow within a bounded time.
   */
  void beginWrite();

  /** See {@link #beginWrite}. */
  void endWrite();

  /** {@link Resource#needsName} may have turned false. It is asked again before the name goes. */
  void onUnused();
}
