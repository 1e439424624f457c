# Prometheus alerts, for the job "tagalong". See watching.md#prometheus-and-grafana.
groups:
  - name: tagalong
    rules:
      - alert: CallsAreLate
        expr: sum(rate(tagalong_calls_on_time_total[5m])) / (sum(rate(tagalong_calls_total[5m])) - sum(rate(tagalong_bulk_calls_total[5m]))) < 0.99
        for: 5m
        labels: {severity: page}
        annotations:
          summary: Under 99% of calls are answered on time. The console shows where, and `tagalong calls` why.
      - alert: MethodCrashes
        expr: sum by (function, method, version, staged) (rate(tagalong_method_outcomes_total{outcome="crash"}[5m])) / sum by (function, method, version, staged) (rate(tagalong_method_outcomes_total[5m])) > 0.01
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "Over 1% of the runs of {{ $labels.function }}.{{ $labels.method }} crash in version {{ $labels.version }}. `tagalong status` has the cause."
      - alert: CallsAreRefused
        expr: sum by (code) (rate(tagalong_calls_total{code=~"no_quorum|stale|session_behind|timeout"}[5m])) / scalar(sum(rate(tagalong_calls_total[5m]))) > 0.005
        for: 5m
        labels: {severity: page}
        annotations:
          summary: Over 0.5% of calls end in {{ $labels.code }}. Run tagalong status.
      - alert: ManyNodesAreOut
        # A few edges are always out, and that is no emergency.
        expr: (count(up{job="tagalong"}) - (count(tagalong_cut_off == 0) or vector(0))) / count(up{job="tagalong"}) > 0.1
        for: 2m
        labels: {severity: page}
        annotations:
          summary: Over a tenth of the nodes are down or cut off.
      - alert: NoNodeIsFound
        expr: absent(up{job="tagalong"})
        for: 5m
        labels: {severity: page}
        annotations:
          summary: Prometheus has found no node, so no other alert can fire. Check the regionals, and its token.
      - alert: NodeIsGone
        expr: up{job="tagalong"} == 0 or tagalong_ready == 0 or tagalong_cut_off == 1
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} is not serving. Bring it back, or remove it."
      - alert: GroupsAreUnderStrength
        expr: sum(tagalong_groups_under_strength) > 0
        for: 15m
        labels: {severity: page}
        annotations:
          summary: "{{ $value }} groups have lacked a replica for a long time. Another failure could stop them."
      - alert: MessagesOrTimersFail
        expr: sum(tagalong_failed_deliveries) > 0
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $value }} messages, timers or causal writes have failed. `tagalong failed` says why."
      - alert: FeedFills
        expr: max by (function, reader) (tagalong_feed_held_ratio) > 0.5
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "The reader {{ $labels.reader }} lacks half of what the feed of {{ $labels.function }} can hold. Once that is full, writes will be refused."
      - alert: MessagesBackUp
        expr: max(tagalong_oldest_message_seconds) > 10
        for: 1m
        labels: {severity: ticket}
        annotations:
          summary: "A message has waited for {{ $value }} s, and its sender may fill up. `tagalong status` names it."
      - alert: NodeAwaitsPeers
        expr: tagalong_peers_awaited > 0
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} can't vote until peers vouch for its disk. tagalong status names them."
      - alert: NodeIsOverloaded
        expr: avg_over_time(tagalong_backlog_seconds[5m]) > 0.02 or rate(tagalong_calls_total{code="overloaded"}[5m]) > 10 or tagalong_request_bytes / tagalong_request_limit_bytes > 0.8
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} refuses calls, or is near that."
      - alert: NodeIsShortOfMemory
        expr: process_resident_memory_bytes{job="tagalong"} / tagalong_memory_limit_bytes > 0.95
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} is at its memory budget."
      - alert: DiskFills
        expr: tagalong_disk_free_bytes < 2^30
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} has under 1 GiB of disk left. A node whose disk is full stops."
      - alert: CertificateExpires
        expr: tagalong_certificate_expiry_timestamp_seconds - time() < 7 * 86400
        labels: {severity: ticket}
        annotations:
          summary: "The HTTPS certificate of {{ $labels.instance }} has under a week left. Renew its files."
      - alert: ClocksHaveJumped
        expr: abs(quantile(0.5, tagalong_clock_ahead_seconds and on (instance) tagalong_node_info{kind="regional"})) > 10
        for: 2m
        labels: {severity: page}
        annotations:
          summary: The regionals' clocks are {{ $value }} s from the cluster's time. Run tagalong time. Unless it is catching up after a power cut, put them right or, if they are, run tagalong time accept.
      - alert: ClockIsWrong
        expr: abs(tagalong_clock_ahead_seconds) > 10
        for: 30m
        labels: {severity: ticket}
        annotations:
          summary: "The clock of {{ $labels.instance }} is {{ $value }} s from the cluster's time. Check its time service."
      - alert: GroupsPingPong
        expr: sum(rate(tagalong_move_reversals_total[15m])) / sum(rate(tagalong_moves_total[15m])) > 0.2 and sum(rate(tagalong_moves_total[15m])) > 1
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: Over a fifth of moves are undone within a minute.
