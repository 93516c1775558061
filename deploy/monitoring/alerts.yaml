# Prometheus alert rules for the job "lineal". docs/monitoring.md has the scrape configuration.
groups:
  - name: lineal
    rules:
      - alert: LinealNodeDown
        expr: up{job="lineal"} == 0
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: Prometheus cannot read the node's metrics.
      - alert: LinealManyNodesDown
        expr: count by (job) (up{job="lineal"} == 0) >= 3 or sum by (job) (up{job="lineal"}) == 0
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: A whole replica set may be down, which leaves no node to report its unavailable stores.
      - alert: LinealProvenLoss
        expr: lineal_proven_loss_partitions > 0
        labels: { severity: critical }
        annotations:
          summary: A client has proven that acknowledged events are lost, and their stores refuse pushes.
      - alert: LinealConflictingReplica
        expr: lineal_conflicting_replicas > 0
        labels: { severity: critical }
        annotations:
          summary: A replica has another history than its peers, and has stopped.
      - alert: LinealStoresUnavailable
        expr: lineal_leaderless_replicas > 0
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: Partitions have no leader.
      - alert: LinealRedundancyLost
        expr: lineal_degraded_partitions > 0
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: One more failure makes stores unavailable.
      - alert: LinealReplicaRecovering
        expr: lineal_recovering_replicas > 0
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: The node waits for its peers or is being rebuilt.
      - alert: LinealNodeDegraded
        expr: lineal_health_state{state="healthy"} == 0 or lineal_health_detours > 0
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: The node is slow or cut off from its set, or one of its links is slow; lineal status names which.
      - alert: LinealDiskDamaged
        expr: increase(lineal_damaged_reads_total[1h]) > 0
        labels: { severity: warning }
        annotations:
          summary: The disk has returned damaged data.
      - alert: LinealDiskFull
        expr: lineal_disk_full > 0
        labels: { severity: critical }
        annotations:
          summary: The node's partitions refuse pushes.
      - alert: LinealDiskFillsWithinADay
        # A new node's first hour, with its rebuilds and imports, predicts nothing.
        expr: predict_linear(lineal_disk_free_bytes[6h], 86400) < lineal_disk_reserve_bytes and lineal_disk_free_bytes offset 1h
        for: 30m
        labels: { severity: warning }
        annotations:
          summary: At the current growth, the disk reaches its reserve within a day.
      - alert: LinealQuotaReached
        expr: increase(lineal_quota_refusals_total[5m]) > 0
        labels: { severity: warning }
        annotations:
          summary: A quota refuses pushes; lineal status names it.
      - alert: LinealDeliverySlow
        expr: histogram_quantile(0.99, sum by (job, instance, le) (rate(lineal_push_delivery_seconds_bucket{transport="websocket"}[5m]))) > 3
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: One push in a hundred takes over 3 s, from contention in a store or from overload.
      - alert: LinealCommitsSlow
        expr: histogram_quantile(0.99, rate(lineal_commit_latency_seconds_bucket[5m])) > 0.25
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: A disk or the network between nodes is slow.
      - alert: LinealOverloaded
        expr: min_over_time(lineal_admission_waiting_requests{class="push"}[5m]) > 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: The node keeps deferring pushes. Add nodes.
      - alert: LinealArchiveBehind
        expr: lineal_archive_lag_seconds > 120
        for: 5m
        labels: { severity: critical }
        annotations:
          summary: Recent events are not in the archive.
      - alert: LinealArchiveFailing
        expr: lineal_archive_failing_partitions > 0
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: Uploads or repacks keep failing; lineal status names the error.
      - alert: LinealCertificateExpires
        expr: lineal_certificate_expiry_timestamp_seconds - time() < 14 * 86400
        labels: { severity: warning }
        annotations:
          summary: A certificate expires within 14 days.
