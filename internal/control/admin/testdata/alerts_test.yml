rule_files: [../../../../packaging/alerts.yml]
evaluation_interval: 1m
tests:
  - name: an alert's timer carries over to the next leader
    interval: 1m
    input_series:
      - {series: 'causeway_cluster_units_degraded{instance="m1"}', values: "3x9 stale"}
      - {series: 'causeway_cluster_units_degraded{instance="m2"}', values: "_x10 3x10"}
    alert_rule_test:
      - {eval_time: 14m, alertname: CausewayUnitsOnOneCopy}
      - eval_time: 16m
        alertname: CausewayUnitsOnOneCopy
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations: {summary: 3 units have one current copy., runbook: "docs/runbook.md#down"}
  - name: followers alone are no leader
    interval: 1m
    input_series:
      - {series: 'causeway_manager_leader{instance="m1"}', values: "1x4 stale"}
      - {series: 'causeway_manager_leader{instance="m2"}', values: "0x10"}
    alert_rule_test:
      - {eval_time: 4m, alertname: CausewayNoLeader}
      - eval_time: 7m
        alertname: CausewayNoLeader
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations:
              summary: No manager leads. Connected clients go on, but nothing reacts to a fault.
              runbook: docs/runbook.md#no-leader
  - name: unknown service has its own alert, which also fires when no manager says anything
    interval: 1m
    input_series:
      - {series: 'causeway_cluster_units_unavailable{instance="m1"}', values: "5x4 0x4 stale"}
      - {series: 'causeway_cluster_units_unknown{instance="m1"}', values: "5x4 0x4 stale"}
    alert_rule_test:
      - {eval_time: 3m, alertname: CausewayUnitsUnavailable}
      - eval_time: 3m
        alertname: CausewayServiceUnknown
        exp_alerts: &unknown
          - exp_labels: {severity: critical}
            exp_annotations:
              summary: "Nobody can tell whether some units are served: `causeway status` says why."
              runbook: docs/runbook.md#start-here
      - {eval_time: 8m, alertname: CausewayServiceUnknown}
      - {eval_time: 12m, alertname: CausewayServiceUnknown, exp_alerts: *unknown}
  - name: a timer outlasts the gap between two leaders' scrapes, and the new leader's word ends the alert at once
    interval: 1m
    input_series:
      - {series: 'causeway_cluster_units_degraded{instance="m1"}', values: "3x9 stale"}
      - {series: 'causeway_cluster_units_degraded{instance="m2"}', values: "_x11 3x5 stale"}
      - {series: 'causeway_cluster_units_degraded{instance="m3"}', values: "_x17 0x5"}
    alert_rule_test:
      - eval_time: 16m
        alertname: CausewayUnitsOnOneCopy
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations: {summary: 3 units have one current copy., runbook: "docs/runbook.md#down"}
      - {eval_time: 17m, alertname: CausewayUnitsOnOneCopy}
  - name: a manager that answers, but fails its health check
    interval: 1m
    input_series:
      - {series: 'causeway_node_healthy{instance="m2"}', values: "1x2 0x5"}
    alert_rule_test:
      - {eval_time: 2m, alertname: CausewayNodeUnhealthy}
      - eval_time: 5m
        alertname: CausewayNodeUnhealthy
        exp_alerts:
          - exp_labels: {severity: warning, instance: m2}
            exp_annotations: {summary: "m2 fails its health check: its /healthz says why.", runbook: "docs/monitoring.md#health-checks"}
  - name: an overdue backup is named once across a change of leader, and until a backup is made
    interval: 1m
    input_series:
      - {series: 'causeway_cluster_backup_overdue{instance="m1",volume="reel7"}', values: "1x4 stale"}
      - {series: 'causeway_cluster_backup_overdue{instance="m2",volume="reel7"}', values: "_x5 1x3 stale"}
    alert_rule_test:
      - eval_time: 5m
        alertname: CausewayBackupOverdue
        exp_alerts:
          - exp_labels: {severity: warning, volume: reel7}
            exp_annotations:
              summary: "The latest backup of volume reel7 is too old: `causeway backup status` lists all such volumes."
              runbook: docs/backup.md#schedule-and-watch
      - {eval_time: 12m, alertname: CausewayBackupOverdue}
