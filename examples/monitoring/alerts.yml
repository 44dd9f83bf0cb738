# Prometheus's rules for Silt. Each cluster is one job, whose name begins with "silt".
groups:
  - name: silt
    rules:
      - alert: SiltVoterMissing
        expr: sum by (job) (silt_up and silt_log_lsn) < 3
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: The log has fewer than three voters. With one, it stops.
          action: >-
            Find the node in silt.nodes, and start it again. If its machine is gone, start another with its address
            (docs/deploy.md, "Replace a machine"). Restart no other log node until it is up.

      - alert: SiltReplicaMissing
        expr: max by (job) (silt_cluster_tablets_lacking_replicas) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: Some tablets are on fewer than two running delta nodes.
          action: >-
            No write is at risk, but queries would wait if the other replica failed. Start the delta node that is down in silt.nodes,
            or add one, which takes over its tablets.

      - alert: SiltDeltaFull
        expr: max by (job) (silt_delta_budget_ratio) > 0.7
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: A delta node is near its budget, so writes are slowed or refused.
          action: >-
            Check that SHOW folding is on, and that the store answers. End old transactions, which pg_stat_activity shows by xact_start.
            If silt.jobs is busy all the while, add delta nodes or raise --delta-budget.

      - alert: SiltCheckpointStalled
        expr: max by (job) (silt_log_checkpoint_wait_seconds) > 300
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: Recent writes are only in the log, which is growing.
          action: >-
            Read the leader's output, which says why checkpoints fail. Usually the store does not answer, or both replicas of a tablet
            are down. Keep the log nodes' disks safe meanwhile.

      - alert: SiltSourceLagging
        expr: max by (job) (silt_source_lag_seconds) > 60
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: A source is over a minute behind its database.
          action: >-
            Find it in silt.sources by lag_seconds, and read its error. Check that its database can be reached, and that SiltDeltaFull
            is not firing. That database keeps its log meanwhile, so watch its disk.

      - alert: SiltSourceFailed
        expr: sum by (job) (silt_sources{state="failed"}) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: A source has stopped, and its tables are getting stale.
          action: >-
            Do what its error in silt.sources says. Unless that names another statement, then run ALTER SOURCE name RESUME.

      - alert: SiltBackupOld
        expr: time() - max by (job) (silt_cluster_backup_timestamp_seconds) > 93600
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: There is no backup from the last 26 hours.
          action: >-
            Run silt backup (docs/recovery.md), and find out why its schedule did not.

      - alert: SiltNodeUnreachable
        expr: up{job=~"silt.*"} == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: A node does not answer Prometheus.
          action: >-
            Start it again, and read the end of its output. If it has left for good, remove it from the targets.
