# For 'promtool test rules', which AlertsTest runs. Each fault comes in the eleventh minute.
rule_files: [../../../../deploy/monitoring/alerts.yaml]
evaluation_interval: 30s
tests:
  - name: One node dies, and is removed a minute later
    interval: 30s
    input_series:
      - {series: 'up{job="chat", instance="n1"}', values: 1x200}
      - {series: 'troupe_members{job="chat", instance="n1"}', values: 6x22 5x177}
      - {series: 'up{job="chat", instance="n2"}', values: 1x20 0x179}
      - {series: 'troupe_members{job="chat", instance="n2"}', values: 6x20 stale}
    alert_rule_test:
      - eval_time: 12m
        alertname: TroupeNodeDown
        exp_alerts:
          - exp_labels: {job: chat, instance: n2, severity: critical}
            exp_annotations: {summary: "The node does not answer. Start it on its disk, or replace it. Run troupe status on another."}
      - eval_time: 90m
        alertname: TroupeNodeDown
        exp_alerts:
          - exp_labels: {job: chat, instance: n2, severity: critical}
            exp_annotations: {summary: "The node does not answer. Start it on its disk, or replace it. Run troupe status on another."}
      - eval_time: 12m
        alertname: TroupeMembersLost
        exp_alerts:
          - exp_labels: {job: chat, severity: warning}
            exp_annotations: {summary: "The cluster has fewer members than within the last hour. Unless you drained a node, replace it."}
      - {eval_time: 12m, alertname: TroupeClusterDown, exp_alerts: []}
  - name: Its target goes with it
    interval: 30s
    input_series:
      - {series: 'up{job="chat", instance="n1"}', values: 1x40}
      - {series: 'troupe_members{job="chat", instance="n1"}', values: 6x22 5x17}
      - {series: 'up{job="chat", instance="n2"}', values: 1x20 stale}
      - {series: 'troupe_members{job="chat", instance="n2"}', values: 6x20 stale}
    alert_rule_test:
      - eval_time: 12m
        alertname: TroupeMembersLost
        exp_alerts:
          - exp_labels: {job: chat, severity: warning}
            exp_annotations: {summary: "The cluster has fewer members than within the last hour. Unless you drained a node, replace it."}
  - name: All die, and their targets go too, beside another cluster
    interval: 30s
    input_series:
      - {series: 'up{job="chat", instance="n1"}', values: 1x20 stale}
      - {series: 'troupe_members{job="chat", instance="n1"}', values: 3x20 stale}
      - {series: 'up{job="other", instance="n1"}', values: 1x200}
      - {series: 'troupe_members{job="other", instance="n1"}', values: 3x200}
    alert_rule_test:
      - eval_time: 12m
        alertname: TroupeClusterDown
        exp_alerts:
          - exp_labels: {job: chat, severity: critical}
            exp_annotations: {summary: "No node of the cluster answers. Start them all on their disks."}
      - eval_time: 90m
        alertname: TroupeClusterDown
        exp_alerts:
          - exp_labels: {job: chat, severity: critical}
            exp_annotations: {summary: "No node of the cluster answers. Start them all on their disks."}
  - name: A restart and the death of another program alert nobody
    interval: 30s
    input_series:
      - {series: 'up{job="chat", instance="n1"}', values: 1x40}
      - {series: 'troupe_members{job="chat", instance="n1"}', values: 6x40}
      - {series: 'up{job="chat", instance="n2"}', values: 1x20 0 0 1x17}
      - {series: 'troupe_members{job="chat", instance="n2"}', values: 6x20 stale stale 6x17}
      - {series: 'up{job="database", instance="db"}', values: 1x20 0x19}
    alert_rule_test:
      - {eval_time: 11m, alertname: TroupeNodeDown, exp_alerts: []}
      - {eval_time: 12m, alertname: TroupeNodeDown, exp_alerts: []}
      - {eval_time: 12m, alertname: TroupeMembersLost, exp_alerts: []}
      - {eval_time: 12m, alertname: TroupeClusterDown, exp_alerts: []}
  - name: A busy cluster dies, and so accepts nothing
    interval: 30s
    input_series:
      - {series: 'troupe_topics_published_total{job="chat", instance="n1"}', values: 0+3000x20 stale}
    alert_rule_test:
      - {eval_time: 10m, alertname: TroupePostsStopped, exp_alerts: []}
      - eval_time: 16m
        alertname: TroupePostsStopped
        exp_alerts:
          - exp_labels: {job: chat, severity: critical}
            exp_annotations: {summary: "A busy cluster has accepted nothing for five minutes. Run troupe status."}
