package dev.troupe.names.runtime;

import jdk.jfr.Category;
import jdk.jfr.Event;
import jdk.jfr.Label;
import jdk.jfr.Name;
import jdk.jfr.StackTrace;

/** For Flight Recorder: a holder has died, since it could no longer prove that it held its name. */
@Name("troupe.NameLost")
@Label("Name Lost")
@Category("Troupe")
@StackTrace(false)
final class NameLost extends Event {
  String name = "";
  String pid = "";
}
