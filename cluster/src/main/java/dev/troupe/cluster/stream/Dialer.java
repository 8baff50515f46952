package dev.troupe.cluster.stream;

import dev.troupe.cluster.view.Address;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/** Paces the attempts to reach each address, however often it is asked to dial. */
final class Dialer {
  /** How many times the pause between attempts a connected one gets before it has a rival. */
  private static final int HANDSHAKE_FACTOR = 5;

  private static final class Target {
    final List<Carrier> attempts = new ArrayList<>();

    /** The attempts of the last dial: one for each address that the host resolved to. */
    List<Carrier> latest = List.of();

    long dialedAt;
    long pause;
  }

  private final Network network;
  private final Function<Connection, Carrier> newCarrier;
  private final Map<Address, Target> targets = new HashMap<>();

  Dialer(Network network, Function<Connection, Carrier> newCarrier) {
    this.network = network;
    this.newCarrier = newCarrier;
  }

  /** Dials, unless the last attempt was less than {@code pause} ago or is getting somewhere. */
  void dial(Address address, long pause, long now) {
    Target known = targets.get(address);
    if (known != null) {
      boolean shakingHands =
          known.attempts.stream().anyMatch(each -> each.isPending() && each.isConnected());
      if (now - known.dialedAt < (shakingHands ? HANDSHAKE_FACTOR * pause : pause)) {
        return;
      }
    }
    Target target = targets.computeIfAbsent(address, _ -> new Target());
    target.dialedAt = now;
    target.pause = pause;
    List<Carrier> latest = new ArrayList<>();
    target.latest = latest;
    network.connect(
        address,
        connection -> {
          Carrier carrier = newCarrier.apply(connection);
          target.attempts.add(carrier);
          latest.add(carrier);
          carrier.whenConnected(() -> dropUnconnected(target));
          return carrier;
        });
  }

  /** Whether the last dial began after {@code since}, and every attempt of it was refused. */
  boolean isRefused(Address address, long since) {
    return targets.get(address) instanceof Target target
        && target.dialedAt - since > 0
        && !target.latest.isEmpty()
        && target.latest.stream().allMatch(Carrier::wasRefused);
  }

  /** After a cut each of them would get through at its next SYN, and cost a handshake. */
  private static void dropUnconnected(Target target) {
    target.attempts.stream().filter(each -> !each.isConnected()).toList().forEach(Carrier::close);
  }

  /** Gives up the attempts to which the other end cannot have moved a stream yet. */
  void hangUp(Address address) {
    Target target = targets.get(address);
    if (target != null) {
      target.attempts.stream().filter(each -> !each.isGreeted()).forEach(Carrier::close);
    }
  }

  void forgetFinished(long now) {
    targets.values().forEach(target -> target.attempts.removeIf(each -> !each.isPending()));
    targets
        .values()
        .removeIf(
            each ->
                each.attempts.isEmpty() && now - each.dialedAt > Math.max(Timing.DIAL, each.pause));
  }
}
