package dev.troupe.process;

/** One process watching another. It fires once, unless it is cancelled. */
public interface Monitor {
  /**
   * Stops watching. When the watcher calls this, it sees no {@link Down} from this monitor
   * afterwards, not even one that is already queued.
   *
   * @return whether the monitor had not yet fired
   */
  boolean cancel();
}
