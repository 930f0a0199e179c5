# Prometheus alert rules for cellgate. Scrape every node and router in a job named "cellgate".
groups:
  - name: cellgate
    rules:
      - alert: CellgateProcessDown
        expr: up{job="cellgate"} == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: A process is down, so the shards of a node have less margin.
      - alert: CellgateShardUnavailable
        expr: cellgate_router_unavailable_shards > 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: A shard has no primary or no readable replica. Follow the runbook.
      - alert: CellgateReplicaNotServing
        expr: cellgate_node_replica_serving == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: A replica is not catching up, or its shard has no quorum.
      - alert: CellgateReadsStale
        expr: cellgate_router_cut_age_seconds > 2
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: Reads are approaching the staleness bound of 5 s.
      - alert: CellgateReplicaLagging
        expr: cellgate_node_lag_seconds > 2
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: A replica applies its log too slowly. Reads already avoid it.
      - alert: CellgateHostSlow
        expr: cellgate_node_slow == 1 or cellgate_router_node_read_share < 0.5
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: A slow host has lost its primaries or its reads.
      - alert: CellgateTransactionInDoubt
        expr: cellgate_node_oldest_in_doubt_seconds > 10
        labels: {severity: critical}
        annotations:
          summary: A cross-shard commit cannot be resolved, and blocks its rows.
      - alert: CellgateRequestsRefused
        expr: rate(cellgate_sql_errors_total{code=~"900[1-4]"}[1m]) > 0
        labels: {severity: warning}
        annotations:
          summary: Clients get refusals or unknown outcomes.
      - alert: CellgateConnectionsRefused
        expr: rate(cellgate_sql_refused_connections_total[1m]) > 0
        labels: {severity: warning}
        annotations:
          summary: A router is at its connection limit, and refuses logins with error 1040.
      - alert: CellgateReadsSlow
        expr: histogram_quantile(0.99, rate(cellgate_sql_statement_duration_seconds_bucket{kind="replica"}[1m])) > 0.1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: The p99 of replica reads exceeds 100 ms. Run SHOW STATEMENT DIGESTS on that router.
      - alert: CellgateDataCorrupted
        expr: increase(cellgate_node_rebuilds_total[1h]) > 0
        labels: {severity: warning}
        annotations:
          summary: A node found corrupted data. Check its disk.
      - alert: CellgatePartialTransaction
        expr: cellgate_node_partial_transactions_total > 0
        labels: {severity: critical}
        annotations:
          summary: A shard has lost its part of a committed transaction. The node's log names it.
      - alert: CellgateLogRetentionEnding
        expr: min by (node) (cellgate_node_peer_remaining_downtime_seconds) < 1800
        labels: {severity: warning}
        annotations:
          summary: A node that is down will soon need a copy of all its data.
      - alert: CellgateLogWriteFailing
        expr: increase(cellgate_replication_log_write_failures_total[5m]) > 0
        labels: {severity: critical}
        annotations:
          summary: A disk is full or failing.
      - alert: CellgateCertificateExpiring
        expr: cellgate_certificate_expiry_timestamp_seconds - time() < 30 * 86400
        labels: {severity: warning}
        annotations:
          summary: A certificate expires within 30 days. Renew it, and restart the process.
