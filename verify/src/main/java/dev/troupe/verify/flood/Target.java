package dev.troupe.verify.flood;

import com.sun.management.UnixOperatingSystemMXBean;
import dev.troupe.cluster.NodeEvent;
import dev.troupe.node.Node;
import dev.troupe.process.Pid;
import dev.troupe.verify.nodes.Console;
import dev.troupe.verify.nodes.NodeProgram;
import java.lang.management.BufferPoolMXBean;
import java.lang.management.ManagementFactory;

/** A node that reports each stream that ends, and what it has in use. */
final class Target implements NodeProgram {
  @Override
  public void start(Node node, Console console) {
    Pid<NodeEvent> reporter =
        node.spawn(
            (_, event) -> {
              if (event instanceof NodeEvent.Down) {
                console.report(event.toString());
              }
            });
    node.cluster().subscribe(reporter, event -> event);
    console.on("memory", _ -> liveBytes());
    console.on(
        "files",
        _ ->
            ((UnixOperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean())
                .getOpenFileDescriptorCount());
    console.on("write", _ -> node.state().counter("writes").increment());
  }

  /** On the heap after a collection, and in direct buffers. */
  private static long liveBytes() {
    System.gc();
    return ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed()
        + ManagementFactory.getPlatformMXBeans(BufferPoolMXBean.class).stream()
            .mapToLong(BufferPoolMXBean::getMemoryUsed)
            .sum();
  }
}
