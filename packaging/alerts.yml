# Prometheus alert rules for one cluster. Scrape every monitor, node, index server and gateway in a job named "kaskade".
groups:
  - name: kaskade
    rules:
      # Only the leader's view of the cluster is current. An isolated monitor leads too, and counts only if no other does.
      - record: kaskade:leader
        expr: (kaskade_monitor_leader == 1 unless on (instance) kaskade_monitor_isolated == 1) or on () kaskade_monitor_leader == 1
      - record: kaskade:groups
        expr: max by (state) (kaskade_monitor_groups and on (instance) kaskade:leader)
      - record: kaskade:nodes
        expr: max by (state) (kaskade_monitor_nodes and on (instance) kaskade:leader)

      - alert: KaskadeGroupsUnavailable
        expr: kaskade:groups{state="unavailable"} > 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} groups do not serve. Run kaskade status, then kaskade explain GROUP."
      - alert: KaskadeGroupsIncomplete
        expr: max(kaskade_monitor_incomplete_groups and on (instance) kaskade:leader) > 0
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} groups may have unreadable objects. Run kaskade status, and start the nodes that are down."
      - alert: KaskadeNodeAwaited
        expr: max by (node) (kaskade_monitor_waiting_groups and on (instance) kaskade:leader) > 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} groups wait for node {{ $labels.node }}. Start it, or run kaskade trust-disks."
      - alert: KaskadeSinglePointOfFailure
        expr: max by (kind, name) (kaskade_monitor_groups_at_risk and on (instance) kaskade:leader) > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "The loss of {{ $labels.kind }} {{ $labels.name }} would stop {{ $value }} groups. Add nodes in another one."
      - alert: KaskadeNoLeadingMonitor
        expr: absent(kaskade_monitor_leader == 1)
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: No monitor leads, so no node can start and no copy is replaced.
      - alert: KaskadeMapStoreUnreachable
        expr: kaskade_monitor_map_store{state!~"ok|no_space|no_quorum"} == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "Monitor {{ $labels.instance }} finds etcd {{ $labels.state }}, so it cannot change the map. Run kaskade status."
      - alert: KaskadeMapStoreOutOfSpace
        expr: max(kaskade_monitor_map_store{state="no_space"}) == 1
        labels: {severity: critical}
        annotations:
          summary: The NOSPACE alarm of etcd is active, so the map cannot change. Compact, defragment and disarm it.
      - alert: KaskadeNoWitnessQuorum
        expr: max(kaskade_monitor_map_store{state="no_quorum"} and on (instance) kaskade_monitor_leader == 1) == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: The witnesses form no quorum, so the map cannot change. Start the nodes that kaskade status names.
      - alert: KaskadeNodesFull
        expr: kaskade:nodes{state="full"} > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} nodes admit no new objects. Add nodes or delete objects."
      - alert: KaskadeGroupsDegraded
        expr: kaskade:groups{state="degraded"} > 0
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} groups serve, but do not have 3 current copies in their final location."
      - alert: KaskadeNodesDown
        expr: kaskade:nodes{state="down"} > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} nodes are down."
      - alert: KaskadeNodesSlow
        expr: kaskade:nodes{state="slow"} > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} nodes have slow disks."
      - alert: KaskadeDiskNearlyFull
        # A node of release 0.3.0 reports no garbage.
        expr: >-
          1 - (kaskade_store_available_bytes + kaskade_store_garbage_bytes or kaskade_store_available_bytes)
          / kaskade_store_capacity_bytes > 0.8
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The disk of node {{ $labels.instance }} is {{ $value | humanizePercentage }} full."
      - alert: KaskadeMapCommitsSlow
        expr: histogram_quantile(0.9, rate(kaskade_monitor_commit_seconds_bucket[15m])) > 0.1
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "etcd takes {{ $value | humanizeDuration }} for a commit, which every change of the map waits for."
      - alert: KaskadeIndexServerBehind
        expr: kaskade_index_omitted_groups > 0 or kaskade_index_groups == 0
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "Index server {{ $labels.instance }} is not current, so its slice has no spare server. Run kaskade status."
      - alert: KaskadeIndexServerOverloaded
        expr: rate(kaskade_index_refusals_total[5m]) > 1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Index server {{ $labels.instance }} refuses {{ $value }} listings a second."
      - alert: KaskadeGatewayErrors
        expr: sum(rate(kaskade_s3_requests_total{status=~"499|500|503"}[5m])) / sum(rate(kaskade_s3_requests_total[5m])) > 0.01
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value | humanizePercentage }} of the S3 requests fail."
      - alert: KaskadeProcessUnreachable
        expr: up{job="kaskade"} == 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Prometheus cannot scrape {{ $labels.instance }}."
