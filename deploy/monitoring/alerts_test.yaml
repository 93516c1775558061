# promtool test rules alerts_test.yaml. Each alert fires for the instance "bad", and not for "good".
rule_files: [alerts.yaml]
tests:
  - interval: 1m
    input_series:
      - { series: 'up{job="lineal",instance="good"}', values: 1x60 }
      - { series: 'up{job="lineal",instance="bad"}', values: 0x60 }
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="LinealNodeDown", alertstate="firing"})
        eval_time: 1h
        exp_samples: [{ labels: '{instance="bad"}', value: 1 }]
  - interval: 1m
    input_series:
      - { series: 'lineal_proven_loss_partitions{job="lineal",instance="good"}', values: 0x60 }
      - { series: 'lineal_proven_loss_partitions{job="lineal",instance="bad"}', values: 1x60 }
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="LinealProvenLoss", alertstate="firing"})
        eval_time: 1h
        exp_samples: [{ labels: '{instance="bad"}', value: 1 }]
  - interval: 1m
    input_series:
      - { series: 'lineal_conflicting_replicas{job="lineal",instance="good"}', values: 0x60 }
      - { series: 'lineal_conflicting_replicas{job="lineal",instance="bad"}', values: 1x60 }
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="LinealConflictingReplica", alertstate="firing"})
        eval_time: 1h
        exp_samples: [{ labels: '{instance="bad"}', value: 1 }]
  - interval: 1m
    input_series:
      - { series: 'lineal_leaderless_replicas{job="lineal",instance="good"}', values: 0x60 }
      - { series: 'lineal_leaderless_replicas{job="lineal",instance="bad"}', values: 1x60 }
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="LinealStoresUnavailable", alertstate="firing"})
        eval_time: 1h
        exp_samples: [{ labels: '{instance="bad"}', value: 1 }]
  - interval: 1m
    input_series:
      - { series: 'lineal_degraded_partitions{job="lineal",instance="good"}', values: 0x55 1x5 }
      - { series: 'lineal_degraded_partitions{job="lineal",instance="bad"}', values: 1x60 }
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="LinealRedundancyLost", alertstate="firing"})
        eval_time: 1h
        exp_samples: [{ labels: '{instance="bad"}', value: 1 }]
  - interval: 1m
    input_series:
      - { series: 'lineal_recovering_replicas{job="lineal",instance="good"}', values: 0x55 1x5 }
      - { series: 'lineal_recovering_replicas{job="lineal",instance="bad"}', values: 1x60 }
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="LinealReplicaRecovering", alertstate="firing"})
        eval_time: 1h
        exp_samples: [{ labels: '{instance="bad"}', value: 1 }]
  - interval: 1m
    input_series:
      - { series: 'lineal_health_detours{job="lineal",instance="good"}', values: 0x60 }
      - { series: 'lineal_health_detours{job="lineal",instance="bad"}', values: 1x60 }
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="LinealNodeDegraded", alertstate="firing"})
        eval_time: 1h
        exp_samples: [{ labels: '{instance="bad"}', value: 1 }]
  - interval: 1m
    input_series:
      - { series: 'lineal_damaged_reads_total{job="lineal",instance="good"}', values: 5x60 }
      - { series: 'lineal_damaged_reads_total{job="lineal",instance="bad"}', values: 0+1x60 }
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="LinealDiskDamaged", alertstate="firing"})
        eval_time: 1h
        exp_samples: [{ labels: '{instance="bad"}', value: 1 }]
  - interval: 1m
    input_series:
      - { series: 'lineal_disk_full{job="lineal",instance="good"}', values: 0x60 }
      - { series: 'lineal_disk_full{job="lineal",instance="bad"}', values: 1x60 }
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="LinealDiskFull", alertstate="firing"})
        eval_time: 1h
        exp_samples: [{ labels: '{instance="bad"}', value: 1 }]
  - interval: 1m
    input_series:
      - { series: 'lineal_disk_free_bytes{job="lineal",instance="good"}', values: 100000-1x120 }
      - { series: 'lineal_disk_reserve_bytes{job="lineal",instance="good"}', values: 1000x120 }
      - { series: 'lineal_disk_free_bytes{job="lineal",instance="bad"}', values: 100000-100x120 }
      - { series: 'lineal_disk_reserve_bytes{job="lineal",instance="bad"}', values: 1000x120 }
      - { series: 'lineal_disk_free_bytes{job="lineal",instance="new"}', values: _x75 100000-100x45 }
      - { series: 'lineal_disk_reserve_bytes{job="lineal",instance="new"}', values: _x75 1000x45 }
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="LinealDiskFillsWithinADay", alertstate="firing"})
        eval_time: 2h
        exp_samples: [{ labels: '{instance="bad"}', value: 1 }]
  - interval: 1m
    input_series:
      - { series: 'lineal_quota_refusals_total{job="lineal",instance="good"}', values: 5x60 }
      - { series: 'lineal_quota_refusals_total{job="lineal",instance="bad"}', values: 0+1x60 }
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="LinealQuotaReached", alertstate="firing"})
        eval_time: 1h
        exp_samples: [{ labels: '{instance="bad"}', value: 1 }]
  - interval: 1m
    input_series:
      - { series: 'lineal_push_delivery_seconds_bucket{job="lineal",instance="good",transport="websocket",le="0.1"}', values: 0+100x60 }
      - { series: 'lineal_push_delivery_seconds_bucket{job="lineal",instance="good",transport="websocket",le="8"}', values: 0+100x60 }
      - { series: 'lineal_push_delivery_seconds_bucket{job="lineal",instance="good",transport="websocket",le="+Inf"}', values: 0+100x60 }
      - { series: 'lineal_push_delivery_seconds_bucket{job="lineal",instance="bad",transport="websocket",le="0.1"}', values: 0+90x60 }
      - { series: 'lineal_push_delivery_seconds_bucket{job="lineal",instance="bad",transport="websocket",le="8"}', values: 0+100x60 }
      - { series: 'lineal_push_delivery_seconds_bucket{job="lineal",instance="bad",transport="websocket",le="+Inf"}', values: 0+100x60 }
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="LinealDeliverySlow", alertstate="firing"})
        eval_time: 1h
        exp_samples: [{ labels: '{instance="bad"}', value: 1 }]
  - interval: 1m
    input_series:
      - { series: 'lineal_commit_latency_seconds_bucket{job="lineal",instance="good",le="0.1"}', values: 0+100x60 }
      - { series: 'lineal_commit_latency_seconds_bucket{job="lineal",instance="good",le="8"}', values: 0+100x60 }
      - { series: 'lineal_commit_latency_seconds_bucket{job="lineal",instance="good",le="+Inf"}', values: 0+100x60 }
      - { series: 'lineal_commit_latency_seconds_bucket{job="lineal",instance="bad",le="0.1"}', values: 0+90x60 }
      - { series: 'lineal_commit_latency_seconds_bucket{job="lineal",instance="bad",le="8"}', values: 0+100x60 }
      - { series: 'lineal_commit_latency_seconds_bucket{job="lineal",instance="bad",le="+Inf"}', values: 0+100x60 }
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="LinealCommitsSlow", alertstate="firing"})
        eval_time: 1h
        exp_samples: [{ labels: '{instance="bad"}', value: 1 }]
  - interval: 1m
    input_series:
      - { series: 'lineal_admission_waiting_requests{job="lineal",instance="good",class="push"}', values: 9x55 0 9x5 }
      - { series: 'lineal_admission_waiting_requests{job="lineal",instance="bad",class="push"}', values: 9x60 }
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="LinealOverloaded", alertstate="firing"})
        eval_time: 1h
        exp_samples: [{ labels: '{instance="bad"}', value: 1 }]
  - interval: 1m
    input_series:
      - { series: 'lineal_archive_lag_seconds{job="lineal",instance="good"}', values: 20x60 }
      - { series: 'lineal_archive_lag_seconds{job="lineal",instance="bad"}', values: 0+60x60 }
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="LinealArchiveBehind", alertstate="firing"})
        eval_time: 1h
        exp_samples: [{ labels: '{instance="bad"}', value: 1 }]
  - interval: 1m
    input_series:
      - { series: 'lineal_certificate_expiry_timestamp_seconds{job="lineal",instance="good"}', values: 9000000x60 }
      - { series: 'lineal_certificate_expiry_timestamp_seconds{job="lineal",instance="bad"}', values: 900000x60 }
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="LinealCertificateExpires", alertstate="firing"})
        eval_time: 1h
        exp_samples: [{ labels: '{instance="bad"}', value: 1 }]
  - interval: 1m
    input_series:
      - { series: 'lineal_archive_failing_partitions{job="lineal",instance="good"}', values: 0x55 1x5 }
      - { series: 'lineal_archive_failing_partitions{job="lineal",instance="bad"}', values: 1x60 }
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="LinealArchiveFailing", alertstate="firing"})
        eval_time: 1h
        exp_samples: [{ labels: '{instance="bad"}', value: 1 }]
  - interval: 1m
    input_series:
      - { series: 'up{job="lineal",instance="1"}', values: 0x60 }
      - { series: 'up{job="lineal",instance="2"}', values: 0x60 }
      - { series: 'up{job="lineal",instance="3"}', values: 1x30 0x29 }
      - { series: 'up{job="lineal",instance="4"}', values: 1x60 }
    promql_expr_test:
      - expr: count(ALERTS{alertname="LinealManyNodesDown"})
        eval_time: 30m
      - expr: count(ALERTS{alertname="LinealManyNodesDown", alertstate="firing"})
        eval_time: 1h
        exp_samples: [{ labels: "{}", value: 1 }]
