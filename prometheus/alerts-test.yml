# Input for "promtool test rules". Every series is healthy for 7.5 minutes, and then shows its fault.
rule_files: [alerts.yml]
evaluation_interval: 15s
tests:
  - interval: 15s
    input_series:
      - series: 'up{job="cellgate"}'
        values: 1x30 0x30
      - series: 'cellgate_router_unavailable_shards'
        values: 0x30 1x30
      - series: 'cellgate_node_replica_serving'
        values: 1x30 0x30
      - series: 'cellgate_router_cut_age_seconds'
        values: 0.05x30 3x30
      - series: 'cellgate_node_lag_seconds'
        values: 0.05x30 3x30
      - series: 'cellgate_node_slow'
        values: 0x30 1x30
      - series: 'cellgate_router_node_read_share{node="node-a-0"}'
        values: 1x30 0.25x30
      - series: 'cellgate_node_oldest_in_doubt_seconds'
        values: 0.1x30 11x30
      - series: 'cellgate_sql_errors_total{code="9002"}'
        values: 0x30 1+1x30
      - series: 'cellgate_sql_refused_connections_total'
        values: 0x30 1+1x30
      - series: 'cellgate_sql_statement_duration_seconds_bucket{kind="replica", le="0.1"}'
        values: 0+100x30 3050+50x30
      - series: 'cellgate_sql_statement_duration_seconds_bucket{kind="replica", le="0.25"}'
        values: 0+100x61
      - series: 'cellgate_sql_statement_duration_seconds_bucket{kind="replica", le="+Inf"}'
        values: 0+100x61
      - series: 'cellgate_node_partial_transactions_total'
        values: 0x30 1x30
      - series: 'cellgate_node_rebuilds_total'
        values: 0x30 1+1x30
      - series: 'cellgate_node_peer_remaining_downtime_seconds{node="node-a-0"}'
        values: 7200x30 600x30
      - series: 'cellgate_replication_log_write_failures_total'
        values: 0x30 1+1x30
      - series: 'cellgate_certificate_expiry_timestamp_seconds'
        values: 31536000x30 86400x30
    promql_expr_test:
      - expr: ALERTS
        eval_time: 7m
        exp_samples: []
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 15m
        exp_samples:
          - {labels: '{alertname="CellgateProcessDown"}', value: 1}
          - {labels: '{alertname="CellgateShardUnavailable"}', value: 1}
          - {labels: '{alertname="CellgateReplicaNotServing"}', value: 1}
          - {labels: '{alertname="CellgateReadsStale"}', value: 1}
          - {labels: '{alertname="CellgateReplicaLagging"}', value: 1}
          - {labels: '{alertname="CellgateHostSlow"}', value: 2}
          - {labels: '{alertname="CellgateTransactionInDoubt"}', value: 1}
          - {labels: '{alertname="CellgateRequestsRefused"}', value: 1}
          - {labels: '{alertname="CellgateConnectionsRefused"}', value: 1}
          - {labels: '{alertname="CellgateReadsSlow"}', value: 1}
          - {labels: '{alertname="CellgateDataCorrupted"}', value: 1}
          - {labels: '{alertname="CellgatePartialTransaction"}', value: 1}
          - {labels: '{alertname="CellgateLogRetentionEnding"}', value: 1}
          - {labels: '{alertname="CellgateLogWriteFailing"}', value: 1}
          - {labels: '{alertname="CellgateCertificateExpiring"}', value: 1}
