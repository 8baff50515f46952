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
  TLS_CERTIFICATE("tls.certificate"),
  TLS_KEY("tls.key"),
  TLS_AUTHORITY("tls.authority"),
  ADMIN_ADDRESS("admin.address"),
  ADMIN_TOKEN("admin.token"),
  METRICS_TOKEN("metrics.token"),
  MACHINE("machine"),
  SHARDS("shards"),
  REPAIR_AFTER_S("repair-after-s"),
  WORKERS("workers"),
  MAILBOX_BUDGET_MB("mailbox-budget-mb"),
  RETENTION_MB("retention-mb"),
  RETENTION_S("retention-s"),
  INSECURE_PLAINTEXT("insecure-plaintext"),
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
