# Alert rules for one hotshard cluster. Add this file to `rule_files`, and scrape each process's
# --metrics address, and each embedded node's endpoint, in jobs whose names begin with "hotshard".
groups:
  - name: hotshard-data
    rules:
      - alert: HotshardDataUnreadable
        expr: hotshard_cluster_unreadable > 0
        labels: { severity: critical }
        annotations:
          summary: "{{ $value }} segments and tables have no replica that can be read."
          action: If a memory server is only out of reach, bring it back without restarting it. If its data is gone, run `hotshard accept-loss`.

      - alert: HotshardRepairStuck
        expr: |
          min_over_time(hotshard_cluster_under_replicated[5m]) > 0
          and hotshard_cluster_under_replicated >= hotshard_cluster_under_replicated offset 5m
          and hotshard_cluster_under_replicated offset 5m > 0
        labels: { severity: critical }
        annotations:
          summary: "{{ $value }} segments and tables are short of a replica, and their number is not falling."
          action: One more failure would lose data. Stop no memory server, and add one if the pool is short of room.

      - alert: HotshardCertificateExpires
        expr: hotshard_redis_certificate_expiry_seconds - time() < 7 * 86400
        labels: { severity: warning }
        annotations:
          summary: "The certificate of {{ $labels.instance }} has less than a week left."
          action: Renew its files, and send SIGHUP.

      - alert: HotshardReloadFailed
        expr: hotshard_redis_reload_failed > 0 or hotshard_secret_reload_failed > 0
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} still uses its old credentials, and would not start with the new ones."
          action: Mend the file that its log names, and send SIGHUP again.

      - alert: HotshardCannotLoseAServer
        expr: hotshard_cluster_room_after_loss_bytes < 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: Puts would stop if the largest memory server failed.
          action: Add a memory server, or delete keys.

      - alert: HotshardCannotLoseARack
        expr: hotshard_cluster_survives_rack_loss == 0 and hotshard_cluster_racks > 0
        for: 30m
        labels: { severity: warning }
        annotations:
          summary: The loss of one rack would lose data or stop the cluster.
          action: "`hotshard status` says what to add."

      - alert: HotshardPoolFilling
        expr: 2 * hotshard_cluster_live_bytes / (hotshard_cluster_pool_bytes > 0) > 0.75
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "Live records take {{ $value | humanizePercentage }} of the pool, so cleaning costs more."
          action: Add a memory server, or delete keys.

      - alert: HotshardPoolCrowded
        expr: hotshard_cluster_pool_crowded == 1
        labels: { severity: critical }
        annotations:
          summary: New keys and longer values are refused, since the pool is crowded or full.
          action: Add a memory server, or delete keys.

      - alert: HotshardDamagedRecords
        expr: increase(hotshard_node_damaged_records_total[10m]) > 0
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} has found replicas of records that fail their checksums."
          action: The node's log names the memory server. Drain it, and test its RAM.

  - name: hotshard-service
    rules:
      - alert: HotshardNoLeader
        expr: absent(hotshard_cluster_healthy) or max(hotshard_coordinator_leading) == 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: No coordinator that is scraped leads.
          action: Without a majority of coordinators, every request is refused. Restart those that are down, and read the /health pages of the others.

      - alert: HotshardClusterUnhealthy
        expr: hotshard_cluster_healthy == 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: A node or a memory server has a problem.
          action: "`hotshard status` lists the problems."

      - alert: HotshardProcessDown
        expr: up{job=~"hotshard.*"} == 0
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} does not answer scrapes."
          action: Restart it, or if it is gone for good, take it out of the targets.

      - alert: HotshardProcessUnhealthy
        expr: hotshard_healthy == 0
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} runs but cannot do its job."
          action: Its /health page gives the reason.

      - alert: HotshardNodesEvicted
        expr: increase(hotshard_node_rejoins_total[10m]) > 1
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} keeps being evicted."
          action: Look for stalls of its host, and for faults in its network.

      - alert: HotshardWritesUnknown
        expr: rate(hotshard_node_writes_unknown_total[2m]) > 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "Writers on {{ $labels.instance }} are not being told the outcome."
          action: Look for a node that this one reaches only part of the time, or for times at which it reaches under two memory servers.

      - alert: HotshardWritesRefused
        expr: rate(hotshard_node_writes_refused_total[2m]) / rate(hotshard_node_writes_total[2m]) > 0.01
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} refuses {{ $value | humanizePercentage }} of its writes."
          action: Look for a busy node in `hotshard top`, and for a pool that is short of room.

  # These limits suit an auction of 10 ms.
  - name: hotshard-speed
    rules:
      - alert: HotshardLookupsLate
        expr: |
          rate(hotshard_node_lookups_unavailable_total[2m]) / (
              rate(hotshard_node_lookups_local_total[2m])
            + rate(hotshard_node_lookups_owner_total[2m])
            + rate(hotshard_node_lookups_direct_total[2m])
            + rate(hotshard_node_lookups_shared_total[2m])
          ) > 0.001
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $value | humanizePercentage }} of the lookups on {{ $labels.instance }} miss their deadlines."
          action: Look for a busy node in `hotshard top`.

      - alert: HotshardLookupsSlow
        expr: histogram_quantile(0.99, rate(hotshard_node_lookup_seconds_bucket[2m])) > 0.005
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "The 99th percentile of lookups on {{ $labels.instance }} is {{ $value | humanizeDuration }}."
          action: Look for a busy node in `hotshard top`.

      - alert: HotshardPartIsLate
        expr: hotshard_cluster_server_late == 1 or hotshard_cluster_node_late == 1 or hotshard_coordinator_disk_late == 1
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: A memory server, a node or a coordinator's disk is far slower than its peers.
          action: Find it in `hotshard status`, and mend its links, host or disk.

      - alert: HotshardNodeBusy
        expr: hotshard_cluster_node_busy > 0.6
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "The node {{ $labels.node }} is near its limit."
          action: If all nodes are busy, add nodes.

  - name: hotshard-ledger
    rules:
      - alert: HotshardLedgerBehind
        # One that does not run, as on a full disk, is behind too, for as long as it is a target.
        expr: |
          (last_over_time(hotshard_ledger_lag_seconds[1h]) unless hotshard_ledger_lag_seconds <= 1)
          or (up == 0 and on (job, instance) ALERTS{alertname="HotshardLedgerBehind"})
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "The ledger {{ $labels.instance }} is down or over a second behind, so a power cut would lose changes."
          action: Look at its log, its disk, its CPU and its links to the memory servers, and at `hotshard status`.

      - alert: HotshardKeysAwaitRestore
        expr: hotshard_cluster_unrestored_prefixes > 0
        labels: { severity: critical }
        annotations:
          summary: A ledger's keys answer DATALOSS to spends until they are restored.
          action: Run `hotshard restore` with the ledger's folder. If that is gone, run `hotshard accept-loss --no-restore`.

      - alert: HotshardLedgerGap
        expr: increase(hotshard_ledger_gaps_total[1h]) > 0 or hotshard_ledger_recent_gap == 1
        labels: { severity: warning }
        annotations:
          summary: "The feed of the ledger {{ $labels.instance }} has a gap."
          action: Take that time's changes from another ledger. The values are right again once hotshard_ledger_scanning is 0.
