# Rules for Prometheus, for a scrape every minute or more often. See docs/operations.md.
groups:
  - name: troupe
    rules:
      # A dead node has no series, and soon leaves the view. So these three look back at what there was.
      - alert: TroupeNodeDown
        expr: up == 0 and on (job, instance) last_over_time(troupe_members[1d])
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "The node does not answer. Start it on its disk, or replace it. Run troupe status on another."}
      - alert: TroupeMembersLost
        expr: max by (job) (troupe_members) < max by (job) (max_over_time(troupe_members[1h]))
        labels: {severity: warning}
        annotations: {summary: "The cluster has fewer members than within the last hour. Unless you drained a node, replace it."}
      - alert: TroupeClusterDown
        expr: max by (job) (last_over_time(troupe_members[1d])) unless on (job) troupe_members
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "No node of the cluster answers. Start them all on their disks."}
      - alert: TroupeNodeOutOfReach
        expr: troupe_peers_reachable < troupe_members - 1
        for: 2m
        labels: {severity: warning}
        annotations: {summary: "A node or a link is down. Run troupe status."}
      - alert: TroupeShortOfCopies
        expr: troupe_shards_short_of_copies > 0
        for: 5m
        labels: {severity: critical}
        annotations: {summary: "Fewer than two more failures can be borne. Restart nothing; bring the node back, or add one."}
      - alert: TroupeShardsStopped
        expr: troupe_shards_stopped > 0
        labels: {severity: critical}
        annotations: {summary: "Shards wait after a restore, or after a loss of disks that may have cost acknowledged writes. Run troupe status, and then troupe recover."}
      - alert: TroupeHasNoLeader
        expr: troupe_leader_known == 0
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "Nodes can neither join nor be replaced. The log says what it waits for."}
      - alert: TroupeNodeSick
        expr: troupe_sick == 1
        for: 1m
        labels: {severity: warning}
        annotations: {summary: "The node has a slow disk, a bad link or too few cores. Run troupe status."}
      - alert: TroupeLinkCut
        expr: troupe_stream_detours > 0
        for: 1m
        labels: {severity: warning}
        annotations: {summary: "The node reaches another only through a third. Run troupe status."}
      - alert: TroupeDiskFailing
        expr: troupe_disk_healthy == 0
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "The node stores nothing. Free space, or replace the disk."}
      - alert: TroupeLogsFull
        expr: troupe_logs_full == 1
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "Durable topics refuse messages. Free space, raise log-disk-mb, or add nodes."}
      - alert: TroupeExportStuck
        expr: troupe_exports_stuck > 0
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "Topics are not exported, and fill the disk. 'troupe status' names them, and the node's log says why."}
      - alert: TroupeExportBehind
        expr: troupe_export_lag_seconds > 300
        labels: {severity: warning}
        annotations: {summary: "The exporter is over five minutes behind. It is too slow, or it fails."}
      - alert: TroupeDiskFilling
        expr: troupe_logs_disk_bytes > 0.8 * troupe_logs_disk_limit_bytes or troupe_disk_free_bytes < 0.15 * troupe_disk_size_bytes
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "The node will soon refuse posts. Give it more disk or log-disk-mb, keep less, or add nodes."}
      - alert: TroupeUpgradeUnfinished
        expr: troupe_upgrade_pending == 1
        for: 7d
        labels: {severity: warning}
        annotations: {summary: "The cluster still speaks the last release's version. Run troupe finalize before the next upgrade."}
      - alert: TroupeLogUnread
        expr: troupe_console_blocked == 1
        for: 1m
        labels: {severity: warning}
        annotations: {summary: "Nobody reads the node's log, so its lines are dropped. Look at the collector."}
      - alert: TidewireNearlyFull
        expr: tidewire_connections > 0.6 * tidewire_connections_limit
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "The nodes could not take over the clients of a lost zone. Raise the limit on open files, or add nodes."}
      - alert: TroupePostsStopped
        expr: sum by (job) (rate(troupe_topics_published_total[1h])) > 1 unless sum by (job) (rate(troupe_topics_published_total[5m])) > 0
        labels: {severity: critical}
        annotations: {summary: "A busy cluster has accepted nothing for five minutes. Run troupe status."}
      - alert: TroupeWritesFailing
        expr: increase(troupe_writes_total{outcome!="acknowledged"}[2m]) > 0
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "Fewer than three disks are in reach, or the node is overloaded."}
      - alert: TroupeMailboxesOverflowing
        expr: increase(troupe_mailbox_overflows_total[2m]) > 0
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "Processes cannot keep up. Run troupe top."}
      - alert: TroupeProcessesCrashing
        expr: increase(troupe_crashes_total[2m]) > 0
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "Run troupe top --by restarts, and see the log."}
      - alert: TroupeProcessesGivenUp
        expr: troupe_kept_given_up > 0
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "Kept processes are down. troupe status says why."}
      - alert: TroupeSavesFailing
        expr: increase(troupe_saved_failures_total[2m]) > 0
        for: 5m
        labels: {severity: critical}
        annotations: {summary: "Processes cannot load or save their state. Run troupe status."}
      - alert: TroupeMessagesOutOfReach
        expr: troupe_logs_shards_out_of_reach > 0
        labels: {severity: critical}
        annotations: {summary: "Accepted messages are only on nodes that are away. troupe status names them. Keep their disks."}
      - alert: TroupeSeatsNotCounting
        expr: troupe_saved_shards_merging > 0
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "Seats of saved state wait for other nodes. Run troupe status."}
      - alert: TroupeStoresBehind
        expr: troupe_logs_backlog_seconds > 1
        for: 1m
        labels: {severity: warning}
        annotations: {summary: "Saves and durable messages wait for their replicas. Compare the nodes' troupe_logs_queue_age_seconds."}
      - alert: TroupePostsRefused
        expr: increase(troupe_topics_refused_total[2m]) > 0
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "Publishers are refused for overload. Add nodes."}
      - alert: TroupeBehind
        expr: troupe_queue_wait_seconds > 0.5
        for: 1m
        labels: {severity: warning}
        annotations: {summary: "Work waits for long on this node. Give it more cores, or add nodes."}
      - alert: TroupeNamesLost
        expr: increase(troupe_names_lost_total[5m]) > 0
        labels: {severity: warning}
        annotations: {summary: "The node was paused or cut off for over 2 s."}
      - alert: TroupeStalling
        expr: increase(troupe_stalls_total[2m]) > 0
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "Threads that the whole node needs stand still. The log says why."}
      - alert: TroupeCertificateEnding
        expr: troupe_certificate_expiry_seconds - time() < 7 * 86400
        labels: {severity: warning}
        annotations: {summary: "Renew the certificate, which ends within a week."}
