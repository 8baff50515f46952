package dev.troupe.node.settings;

import java.util.Locale;

/** Every setting that there is. {@code docs/configuration.md} explains them. */
public enum Setting {
  NAME("name"),
  CLUSTER("cluster"),
  ZONE("zone"),
  ADDRESS("address"),
  BIND("bind"),
  SEEDS("seeds"),
  DATA("data"),
  WRITTEN_BY("written-by"),
  TLS_CERTIFICATE("tls.certificate"),
  TLS_KEY("tls.key"),
  TLS_AUTHORITY("tls.authority"),
  ADMIN_ADDRESS("admin.address"),
  // The admin endpoint is off until this names a token, as `bin/troupe init` does. It lets an
  // operator look at the node and run commands on it. It is off because it can remove nodes, and no
  // default token would be secret. Turn it on for every node in production. Constant questions took
  // a node from 0.30 to 0.47 cores (journal/operating-a-cluster.md).
  ADMIN_TOKEN("admin.token"),
  // With this, a scraper need not hold the admin token. It is off because no default token would be
  // secret. Turn it on wherever metrics are scraped. There is no gain to measure
  // (journal/operating-a-cluster.md).
  METRICS_TOKEN("metrics.token"),
  // This adds the histogram troupe.latency, by kind. It is off because it times every handler,
  // which costs about as much as a short one takes. Turn it on unless the node's cores are mostly
  // spent on tiny messages (journal/traces-and-timers.md).
  METRICS_TIMERS("metrics.timers"),
  MACHINE("machine"),
  SHARDS("shards"),
  REPAIR_AFTER_S("repair-after-s"),
  REST_WHEN_SICK("rest-when-sick"),
  DETOURS("detours"),
  WORKERS("workers"),
  MAILBOX_BUDGET_MB("mailbox-budget-mb"),
  RETENTION_MB("retention-mb"),
  RETENTION_S("retention-s"),
  LOG_DISK_MB("log-disk-mb"),
  // This spares the certificates and some CPU: with 119 peers and 5,000 frames a second, the
  // network's thread took 0.15 cores instead of 0.19 to 0.28. It is off because whoever reaches the
  // port could read the traffic and join. Turn it on only where nobody else can reach the port, as
  // in a test on loopback (journal/flushing-a-stream.md).
  INSECURE_PLAINTEXT("insecure-plaintext"),
  // This lets fewer than three nodes take writes. Any gain in speed was not measured. It is off
  // because one lost disk would lose acknowledged writes, against P4. Turn it on only for
  // development and tests. No journal entry is about the switch; journal/storing-shared-state.md
  // has the figures for three copies.
  UNSAFE_SINGLE_COPY("unsafe-single-copy");

  static final String VARIABLE_PREFIX = "TROUPE_NODE_";

  private final String key;

  Setting(String key) {
    this.key = key;
  }

  /** Its name in a file. */
  public String key() {
    return key;
  }

  /** Its name in the environment. */
  public String variable() {
    return VARIABLE_PREFIX + key.toUpperCase(Locale.ROOT).replaceAll("[.-]", "_");
  }
}
