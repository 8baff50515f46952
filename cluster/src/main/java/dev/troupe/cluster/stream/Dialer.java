package dev.troupe.cluster.stream;

import dev.troupe.cluster.view.Address;
import dev.troupe.cluster.view.Member;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Predicate;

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
  private final Predicate<Member> isReached;
  private final Map<Address, Target> targets = new HashMap<>();

  /**
   * Who was found at a resolved address, for as long as that node is reached. A seed may stand for
   * all nodes, and each dial of it would otherwise cost a handshake with each.
   */
  private final Map<String, Member> found = new HashMap<>();

  Dialer(Network network, Function<Connection, Carrier> newCarrier, Predicate<Member> isReached) {
    this.isReached = isReached;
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
          carrier.whenConnected(() -> dropUnconnected(target, latest));
          if (found.get(carrier.resolved()) instanceof Member there && isReached.test(there)) {
            carrier.close();
          }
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

  /**
   * After a cut each of them would get through at its next SYN, and cost a handshake. Those of the
   * same dial stay, since they are to other addresses.
   */
  private static void dropUnconnected(Target target, List<Carrier> sameDial) {
    target.attempts.stream()
        .filter(each -> !each.isConnected() && !sameDial.contains(each))
        .toList()
        .forEach(Carrier::close);
  }

  /** Gives up the attempts to which the other end cannot have moved a stream yet. */
  void hangUp(Address address) {
    Target target = targets.get(address);
    if (target != null) {
      target.attempts.stream().filter(each -> !each.isGreeted()).forEach(Carrier::close);
    }
  }

  void forgetFinished(long now) {
    for (Target target : targets.values()) {
      for (Carrier attempt : target.attempts) {
        if (attempt.peer() instanceof Member there) {
          found.put(attempt.resolved(), there);
        }
      }
      target.attempts.removeIf(each -> !each.isPending());
    }
    found.values().removeIf(isReached.negate());
    targets
        .values()
        .removeIf(
            each ->
                each.attempts.isEmpty() && now - each.dialedAt > Math.max(Timing.DIAL, each.pause));
  }
}
