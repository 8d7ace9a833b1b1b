# Prometheus alert rules for Causeway. They expect every node to be scraped
# under job="causeway". Each runbook annotation names a section of the manual.
#
# Only the leader exports causeway_cluster_*. The rules take max(), which drops
# the instance, so that an alert's timer carries over to the next leader. Between
# one leader's last scrape and the next one's first, they use the last value.
groups:
  - name: causeway-service
    rules:
      - alert: CausewayUnitsUnavailable
        expr: >-
          (max(causeway_cluster_units_unavailable - causeway_cluster_units_unknown)
          or max(last_over_time(causeway_cluster_units_unavailable[2m]) - last_over_time(causeway_cluster_units_unknown[2m]))) > 0
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} units cannot be served, so their clients get errors."
          runbook: docs/runbook.md#units-that-wait
      - alert: CausewayServiceUnknown
        expr: max(causeway_cluster_units_unknown) > 0 or absent(causeway_cluster_units_unknown)
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "Nobody can tell whether some units are served: `causeway status` says why."
          runbook: docs/runbook.md#start-here
      - alert: CausewayClientErrors
        expr: increase(causeway_gateway_deadline_errors_total[5m]) > 0
        labels: {severity: critical}
        annotations:
          summary: "Requests through {{ $labels.instance }} found no safe route and failed."
          runbook: docs/runbook.md#start-here
      - alert: CausewayNoLeader
        expr: absent(causeway_manager_leader == 1)
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "No manager leads. Connected clients go on, but nothing reacts to a fault."
          runbook: docs/runbook.md#no-leader
      - alert: CausewayUnreadableBlocks
        expr: increase(causeway_server_unreadable_blocks_total[1h]) > 0
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} found blocks of which no copy is good."
          runbook: docs/runbook.md#bad-blocks
      - alert: CausewayMissingBlocks
        expr: (max(causeway_cluster_units_missing_blocks) or max(last_over_time(causeway_cluster_units_missing_blocks[2m]))) > 0
        for: 15m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} units have blocks that could not be read for a copy."
          runbook: docs/runbook.md#bad-blocks
      - alert: CausewayBackupOverdue
        expr: max by (volume) (last_over_time(causeway_cluster_backup_overdue[2m])) > 0
        labels: {severity: warning}
        annotations:
          summary: "The latest backup of volume {{ $labels.volume }} is too old: `causeway backup status` lists all such volumes."
          runbook: docs/backup.md#schedule-and-watch
      - alert: CausewayBackupFailing
        expr: max by (volume) (last_over_time(causeway_cluster_backup_failing[2m])) > 0
        labels: {severity: warning}
        annotations:
          summary: "The last backup of volume {{ $labels.volume }} failed: `causeway backup status` says why."
          runbook: docs/backup.md#schedule-and-watch
      - alert: CausewayBackupDamaged
        expr: max by (volume) (last_over_time(causeway_cluster_backup_damaged[2m])) > 0
        labels: {severity: warning}
        annotations:
          summary: "A backup of volume {{ $labels.volume }} is damaged: `causeway backup status` says where."
          runbook: docs/backup.md#damage
      - alert: CausewaySnapshotsMissed
        expr: (max(causeway_cluster_snapshot_schedules_behind) or max(last_over_time(causeway_cluster_snapshot_schedules_behind[2m]))) > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "Scheduled snapshots are failing, or were missed in the last day: `causeway status` names the volumes."
          runbook: docs/snapshots.md#schedules
      - alert: CausewayArchiveUnreadable
        expr: (max(causeway_cluster_archives_unreadable) or max(last_over_time(causeway_cluster_archives_unreadable[2m]))) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "Too few shards of an archive are in reach: `causeway archive list` names their servers."
          runbook: docs/archives.md#repair
      - alert: CausewayArchiveDegraded
        expr: (max(causeway_cluster_archives_degraded) or max(last_over_time(causeway_cluster_archives_degraded[2m]))) > 0
        for: 2h
        labels: {severity: warning}
        annotations:
          summary: "An archive has lacked shards for two hours: `causeway archive list` says what its repair waits for."
          runbook: docs/archives.md#repair
      - alert: CausewayUnitsOnOneCopy
        expr: (max(causeway_cluster_units_degraded) or max(last_over_time(causeway_cluster_units_degraded[2m]))) > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} units have one current copy."
          runbook: docs/runbook.md#down
      - alert: CausewayUnitsOnTwoOfThree
        expr: (max(causeway_cluster_units_two_of_three) or max(last_over_time(causeway_cluster_units_two_of_three[2m]))) > 0
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} units have two current copies of three."
          runbook: docs/runbook.md#units-on-two-of-three-copies

  - name: causeway-verdicts
    rules:
      - alert: CausewayAmbiguous
        expr: (max(causeway_cluster_verdicts{kind="ambiguous"}) or max(last_over_time(causeway_cluster_verdicts{kind="ambiguous"}[2m]))) > 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "Many servers and many gateways are cut from each other."
          runbook: docs/runbook.md#ambiguous
      - alert: CausewayNodeDown
        expr: (max(causeway_cluster_verdicts{kind="down"}) or max(last_over_time(causeway_cluster_verdicts{kind="down"}[2m]))) > 0
        for: 3m
        labels: {severity: warning}
        annotations:
          summary: "Nobody reaches {{ $value }} servers or gateways."
          runbook: docs/runbook.md#down
      - alert: CausewayServerCut
        expr: (max(causeway_cluster_verdicts{kind="server"}) or max(last_over_time(causeway_cluster_verdicts{kind="server"}[2m]))) > 0
        for: 30s
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} servers are cut from many gateways."
          runbook: docs/runbook.md#server
      - alert: CausewayGatewayCut
        expr: (max(causeway_cluster_verdicts{kind="gateway"}) or max(last_over_time(causeway_cluster_verdicts{kind="gateway"}[2m]))) > 0
        for: 30s
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} gateways are cut from many servers."
          runbook: docs/runbook.md#gateway
      - alert: CausewayLinkCut
        expr: (max(causeway_cluster_verdicts{kind="link"}) or max(last_over_time(causeway_cluster_verdicts{kind="link"}[2m]))) > 0
        for: 10m
        labels: {severity: info}
        annotations:
          summary: "{{ $value }} links are cut, and their traffic takes a detour."
          runbook: docs/runbook.md#link
      - alert: CausewayFencePending
        expr: (max(causeway_cluster_fences_pending) or max(last_over_time(causeway_cluster_fences_pending[2m]))) > 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "A gateway's fence has not reached every server."
          runbook: docs/runbook.md#gateway

  - name: causeway-upkeep
    rules:
      - alert: CausewayDiskFailed
        expr: (max(causeway_cluster_nodes_in_state{state="disk-failed"}) or max(last_over_time(causeway_cluster_nodes_in_state{state="disk-failed"}[2m]))) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} servers have a failed disk."
          runbook: docs/runbook.md#replace-a-disk
      - alert: CausewayDiskHung
        expr: (max(causeway_cluster_nodes_in_state{state="disk-hung"}) or max(last_over_time(causeway_cluster_nodes_in_state{state="disk-hung"}[2m]))) > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} servers have a disk that finishes nothing."
          runbook: docs/runbook.md#replace-a-disk
      - alert: CausewayServerSlow
        expr: (max(causeway_cluster_nodes_in_state{state="slow"}) or max(last_over_time(causeway_cluster_nodes_in_state{state="slow"}[2m]))) > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} servers or gateways are far slower than the others."
          runbook: docs/runbook.md#slow
      - alert: CausewayDiskFull
        expr: (max(causeway_cluster_nodes_in_state{state="full"}) or max(last_over_time(causeway_cluster_nodes_in_state{state="full"}[2m]))) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} servers are full, so writes that need new room there fail."
          runbook: docs/runbook.md#full-disks
      - alert: CausewayDiskFilling
        expr: causeway_server_used_bytes / causeway_server_capacity_bytes > 0.85
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is {{ $value | humanizePercentage }} full."
          runbook: docs/runbook.md#full-disks
      - alert: CausewayBlocksRepaired
        expr: increase(causeway_server_repaired_blocks_total[1d]) > 0
        labels: {severity: info}
        annotations:
          summary: "The disk of {{ $labels.instance }} returned bad blocks, which were repaired."
          runbook: docs/runbook.md#bad-blocks
      - alert: CausewayManagerOut
        expr: causeway_manager_waiting == 1 or causeway_manager_has_leader == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Manager {{ $labels.instance }} is not part of the quorum."
          runbook: docs/runbook.md#no-leader
      - alert: CausewayNodeUnhealthy
        expr: causeway_node_healthy == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} fails its health check: its /healthz says why."
          runbook: docs/monitoring.md#health-checks
      - alert: CausewayNodeNotScraped
        expr: up{job="causeway"} == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} does not answer Prometheus."
          runbook: docs/runbook.md#down
      - alert: CausewayCredentialExpiring
        expr: causeway_credential_expiry_timestamp_seconds - time() < 30 * 86400
        labels: {severity: warning}
        annotations:
          summary: "The credential of {{ $labels.instance }} expires in {{ $value | humanizeDuration }}."
          runbook: docs/operations.md#renew-and-revoke-credentials
      - alert: CausewayMovesHeldBack
        expr: >-
          (max(causeway_cluster_maintenance) or max(last_over_time(causeway_cluster_maintenance[2m]))) > 0
          or (max(causeway_cluster_moves_paused) or max(last_over_time(causeway_cluster_moves_paused[2m]))) > 0
          or (max(causeway_cluster_nodes_in_state{state="maintenance"}) or max(last_over_time(causeway_cluster_nodes_in_state{state="maintenance"}[2m]))) > 0
        for: 4h
        labels: {severity: warning}
        annotations:
          summary: "Maintenance or a pause has kept units from being rebuilt for four hours."
          runbook: docs/operations.md#reboot-a-server
