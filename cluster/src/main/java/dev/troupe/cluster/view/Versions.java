package dev.troupe.cluster.view;

/**
 * The wire versions that a release speaks: its own, and that of the release before.
 *
 * <p><b>Invariant:</b> a node sends and stores only what its {@linkplain View#version view's
 * version} has, and reads both. That version rises only once every member has asked for it, or in a
 * restart of the whole cluster. So until then any node can go back to the release before.
 */
public record Versions(int oldest, int newest) {
  /**
   * Raise this with any change, of the codec or a protocol too, that an older node would misread.
   */
  public static final int NEWEST = 10;

  /**
   * The last release's, once {@link #NEWEST} is raised. No release before version 9 can be joined.
   */
  public static final int OLDEST = 9;

  /** Those of this build. */
  public static final Versions OWN = new Versions(OLDEST, NEWEST);

  /** Whether it is one of them. */
  public boolean include(int version) {
    return version >= oldest && version <= newest;
  }
}
