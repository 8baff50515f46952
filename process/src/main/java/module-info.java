/** Processes and supervisors on one node. */
module dev.troupe.process {
  requires transitive org.jspecify;
  requires org.slf4j;
  requires jdk.management;

  exports dev.troupe.process;
}
