package dev.troupe.node.metrics;

import dev.troupe.cluster.NodeEvent;
import dev.troupe.cluster.view.View;
import jdk.jfr.Category;
import jdk.jfr.Event;
import jdk.jfr.FlightRecorder;
import jdk.jfr.Label;
import jdk.jfr.Name;
import jdk.jfr.StackTrace;

/** Tells Flight Recorder of changes in the cluster. */
public final class ClusterEvents {
  private ClusterEvents() {}

  /** A stream has opened or ended. */
  public static void record(NodeEvent change) {
    if (FlightRecorder.isInitialized() && change instanceof NodeEvent.Down down) {
      var event = new StreamEnded();
      event.peer = down.node().id().toString();
      event.why = down.why();
      event.commit();
    }
  }

  /** This node has a newer view. */
  public static void record(View view) {
    if (FlightRecorder.isInitialized()) {
      var event = new ViewChanged();
      event.number = view.number();
      event.members = view.members().size();
      event.commit();
    }
  }

  @Name("troupe.StreamEnded")
  @Label("Stream Ended")
  @Category("Troupe")
  @StackTrace(false)
  private static final class StreamEnded extends Event {
    String peer = "";
    String why = "";
  }

  @Name("troupe.ViewChanged")
  @Label("View Changed")
  @Category("Troupe")
  @StackTrace(false)
  private static final class ViewChanged extends Event {
    long number;
    int members;
  }
}
