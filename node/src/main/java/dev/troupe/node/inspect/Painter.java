package dev.troupe.node.inspect;

import dev.troupe.cluster.view.Member;
import dev.troupe.names.KeepAlive;
import dev.troupe.node.picture.Portrait;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** Makes the portraits of the live picture. */
public final class Painter {
  /** Listing ids takes the time of the protocol that renews leases, so a large node lists none. */
  private static final int MOST_NAMED = 1000;

  private Painter() {}

  /** Of this node. It completes within a second, and never fails. */
  public static CompletableFuture<Portrait> paint(InspectedNode subject) {
    List<KeepAlive<?>> kinds = subject.names().kinds();
    boolean few = kinds.stream().mapToInt(KeepAlive::localCount).sum() <= MOST_NAMED;
    var painted = kinds.stream().map(kind -> paint(kind, few)).toList();
    return CompletableFuture.allOf(painted.toArray(CompletableFuture[]::new))
        .thenApply(
            _ ->
                new Portrait(
                    subject.name(),
                    subject.phase().get().name().toLowerCase(Locale.ROOT),
                    detail(subject.cluster().self()),
                    subject.engine().counts().processes(),
                    subject.cluster().reachable().stream().map(Member::name).toList(),
                    painted.stream().map(CompletableFuture::join).toList()));
  }

  /** Of a node that does not answer. */
  public static Portrait unreachable(Member member) {
    return new Portrait(member.name(), "unreachable", detail(member), 0, List.of(), List.of());
  }

  private static CompletableFuture<Portrait.Kind> paint(KeepAlive<?> kind, boolean named) {
    var ids =
        named ? kind.localIds(MOST_NAMED) : CompletableFuture.completedFuture(List.<String>of());
    return ids.orTimeout(1, TimeUnit.SECONDS)
        .exceptionally(_ -> List.of())
        .thenApply(
            all ->
                new Portrait.Kind(kind.kind(), kind.localCount(), all.stream().sorted().toList()));
  }

  private static String detail(Member member) {
    return member.address() + ", zone " + member.zone();
  }
}
