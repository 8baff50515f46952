package dev.troupe.log.wire;

import dev.troupe.process.Bytes;
import org.jspecify.annotations.Nullable;

/**
 * The register that a name's seats agree on. Each commit replaces all of it.
 *
 * @param state empty if none is saved
 * @param chain null unless the name has been that of a durable topic
 */
public record Head(Version version, Bytes state, @Nullable Chain chain) {
  /** That of a log that was never opened. */
  public static final Head NONE = new Head(Version.NONE, Bytes.EMPTY);

  /** One that has nothing but a state. */
  public Head(Version version, Bytes state) {
    this(version, state, null);
  }

  public Head with(Version next) {
    return new Head(next, state, chain);
  }

  public Head with(Chain next) {
    return new Head(version, state, next);
  }

  public Head withState(Bytes next) {
    return new Head(version, next, chain);
  }

  public Head max(Head other) {
    return other.version.isAbove(version) ? other : this;
  }

  /** The bytes of those parts whose size varies. */
  public int weight() {
    return state.length() + (chain == null ? 0 : chain.newest().weight());
  }
}
