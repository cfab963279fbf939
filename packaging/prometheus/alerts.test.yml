# Run with: promtool test rules packaging/prometheus/alerts.test.yml
rule_files: [alerts.yml]

tests:
  - name: a repair that makes progress is no alarm, and one that stops is
    interval: 1m
    input_series:
      - { series: hotshard_cluster_healthy, values: 1x20 }
      - { series: hotshard_cluster_under_replicated, values: 0x5 900-100x6 300x7 }
    promql_expr_test:
      - { eval_time: 7m, expr: ALERTS, exp_samples: [] }
      - { eval_time: 14m, expr: ALERTS, exp_samples: [] }
      - eval_time: 18m
        expr: count by (alertname, alertstate) (ALERTS)
        exp_samples: [{ labels: '{alertname="HotshardRepairStuck", alertstate="firing"}', value: 1 }]

  - name: coordinators that stop leading
    interval: 1m
    input_series:
      - { series: hotshard_cluster_healthy, values: 1x3 stale }
    promql_expr_test:
      - { eval_time: 3m, expr: ALERTS, exp_samples: [] }
      - eval_time: 6m
        expr: count by (alertname, alertstate) (ALERTS)
        exp_samples: [{ labels: '{alertname="HotshardNoLeader", alertstate="firing"}', value: 1 }]

  - name: a pool with no server up is not called nearly full
    interval: 1m
    input_series:
      - { series: hotshard_cluster_healthy, values: 1x15 }
      - { series: hotshard_cluster_live_bytes, values: 400x15 }
      - { series: hotshard_cluster_pool_bytes, values: 1000x2 0x12 }
    promql_expr_test:
      - { eval_time: 1m, expr: 'count by (alertname) (ALERTS)', exp_samples: [{ labels: '{alertname="HotshardPoolFilling"}', value: 1 }] }
      - { eval_time: 14m, expr: ALERTS, exp_samples: [] }

  - name: only the node with slow lookups is named
    interval: 1m
    input_series:
      - { series: hotshard_cluster_healthy, values: 1x10 }
      - { series: 'hotshard_node_lookup_seconds_bucket{instance="quick", le="0.005"}', values: 0+999x10 }
      - { series: 'hotshard_node_lookup_seconds_bucket{instance="quick", le="0.01"}', values: 0+1000x10 }
      - { series: 'hotshard_node_lookup_seconds_bucket{instance="quick", le="+Inf"}', values: 0+1000x10 }
      - { series: 'hotshard_node_lookup_seconds_bucket{instance="slow", le="0.005"}', values: 0+900x10 }
      - { series: 'hotshard_node_lookup_seconds_bucket{instance="slow", le="0.01"}', values: 0+1000x10 }
      - { series: 'hotshard_node_lookup_seconds_bucket{instance="slow", le="+Inf"}', values: 0+1000x10 }
    promql_expr_test:
      - eval_time: 9m
        expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        exp_samples: [{ labels: '{alertname="HotshardLookupsSlow", instance="slow"}', value: 1 }]

  - name: only a pool with racks is expected to survive the loss of one
    interval: 1m
    input_series:
      - { series: 'hotshard_cluster_healthy', values: 1x40 }
      - { series: 'hotshard_cluster_survives_rack_loss{job="plain"}', values: 0x40 }
      - { series: 'hotshard_cluster_racks{job="plain"}', values: 0x40 }
      - { series: 'hotshard_cluster_survives_rack_loss{job="racked"}', values: 0x40 }
      - { series: 'hotshard_cluster_racks{job="racked"}', values: 3x40 }
    promql_expr_test:
      - eval_time: 35m
        expr: count by (alertname, job) (ALERTS{alertstate="firing"})
        exp_samples: [{ labels: '{alertname="HotshardCannotLoseARack", job="racked"}', value: 1 }]

  - name: only the ledgers that lag or have a gap are named
    interval: 1m
    input_series:
      - { series: hotshard_cluster_healthy, values: 1x10 }
      - { series: 'hotshard_ledger_lag_seconds{instance="prompt"}', values: 0.1x10 }
      - { series: 'hotshard_ledger_lag_seconds{instance="stuck"}', values: 0+60x10 }
      - { series: 'hotshard_ledger_gaps_total{instance="prompt"}', values: 0x3 1x6 }
      - { series: 'hotshard_ledger_gaps_total{instance="stuck"}', values: 2x10 }
      - { series: 'hotshard_ledger_lag_seconds{instance="down"}', values: 0.1 0.1 stale }
      - { series: 'hotshard_ledger_gaps_total{instance="back"}', values: _x8 1 1 }
      - { series: 'hotshard_ledger_recent_gap{instance="back"}', values: _x8 1 1 }
    promql_expr_test:
      - eval_time: 9m
        expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        exp_samples:
          - { labels: '{alertname="HotshardLedgerBehind", instance="stuck"}', value: 1 }
          - { labels: '{alertname="HotshardLedgerBehind", instance="down"}', value: 1 }
          - { labels: '{alertname="HotshardLedgerGap", instance="back"}', value: 1 }
          - { labels: '{alertname="HotshardLedgerGap", instance="prompt"}', value: 1 }

  - name: a ledger that stays down is behind until it is back or is no target
    interval: 1m
    input_series:
      - { series: 'hotshard_ledger_lag_seconds{job="hotshard", instance="down"}', values: 0.1 0.1 stale }
      - { series: 'up{job="hotshard", instance="down"}', values: 1 1 0x180 }
      - { series: 'hotshard_ledger_lag_seconds{job="hotshard", instance="back"}', values: 0.1 0.1 stale _x87 0.1x90 }
      - { series: 'up{job="hotshard", instance="back"}', values: 1 1 0x87 1x90 }
      - { series: 'hotshard_ledger_lag_seconds{job="hotshard", instance="retired"}', values: 0.1 0.1 stale }
      - { series: 'up{job="hotshard", instance="retired"}', values: 1 1 0x87 stale }
      - { series: 'up{job="hotshard", instance="node"}', values: 1 1 0x180 }
    promql_expr_test:
      - eval_time: 3h
        expr: count by (instance) (ALERTS{alertname="HotshardLedgerBehind", alertstate="firing"})
        exp_samples: [{ labels: '{instance="down"}', value: 1 }]

  - name: keys that wait for a restore are an alarm in a healthy cluster
    interval: 1m
    input_series:
      - { series: hotshard_cluster_healthy, values: 1x10 }
      - { series: hotshard_cluster_unrestored_prefixes, values: 0 1 1 0 0 }
    promql_expr_test:
      - eval_time: 2m
        expr: count by (alertname, alertstate) (ALERTS)
        exp_samples: [{ labels: '{alertname="HotshardKeysAwaitRestore", alertstate="firing"}', value: 1 }]
      - { eval_time: 4m, expr: ALERTS, exp_samples: [] }

  - name: two short repairs five minutes apart are not one that is stuck
    interval: 1m
    input_series:
      - { series: hotshard_cluster_healthy, values: 1x10 }
      - { series: hotshard_cluster_under_replicated, values: 0 300 0 0 0 0 400 0 }
    promql_expr_test:
      - { eval_time: 6m, expr: ALERTS, exp_samples: [] }

  - name: a leader that may have been replaced counts as none
    interval: 1m
    input_series:
      - { series: hotshard_cluster_healthy, values: 1x10 }
      - { series: hotshard_coordinator_leading, values: 1x3 0x6 }
    promql_expr_test:
      - { eval_time: 3m, expr: ALERTS, exp_samples: [] }
      - eval_time: 6m
        expr: count by (alertname, alertstate) (ALERTS)
        exp_samples: [{ labels: '{alertname="HotshardNoLeader", alertstate="firing"}', value: 1 }]
