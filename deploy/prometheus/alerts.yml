# The durations assume a scrape and evaluation interval of 5 s.
groups:
  - name: rakestone
    rules:
      # The replicas that have their group's current state. Every rule about that state takes the maximum over these,
      # so that a replica that is rebuilding or replaying neither raises nor silences an alert.
      - record: rakestone:current
        expr: max by (job, instance) (rakestone_caught_up == 1 or rakestone_session_trading == 1)

      - alert: RakestoneNotScraped
        expr: absent(up{job="rakestone"})
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "The job rakestone has no target, so no other alert can fire."
          runbook: docs/operating/runbooks.md#rakestonenotscraped

      - alert: RakestoneGatewayDown
        expr: up{job="rakestone"} == 0
        for: 15s
        labels: { severity: critical }
        annotations:
          summary: "Gateway {{ $labels.instance }} does not answer scrapes."
          runbook: docs/operating/runbooks.md#rakestonegatewaydown

      - alert: RakestoneNoPrimary
        expr: max by (job, group) (rakestone_role{role="PRIMARY"}) == 0
        for: 5s
        labels: { severity: critical }
        annotations:
          summary: "Group {{ $labels.group }} has no primary."
          runbook: docs/operating/runbooks.md#rakestonenoprimary

      - alert: RakestoneStateUnknown
        expr: |
          max by (job, group) (rakestone_caught_up)
          unless on (job, group) (rakestone_caught_up and on (job, instance) rakestone:current)
        for: 15s
        labels: { severity: critical }
        annotations:
          summary: "No replica of group {{ $labels.group }} has its current state, so its halts, alarms and limit use are unknown."
          runbook: docs/operating/runbooks.md#rakestonestateunknown

      - alert: RakestonePeerUnreachable
        expr: min by (job, group, peer) (rakestone_peer_reachable) == 0
        for: 30s
        labels: { severity: warning }
        annotations:
          summary: "A replica of group {{ $labels.group }} does not hear replica {{ $labels.peer }}."
          runbook: docs/operating/runbooks.md#rakestonepeerunreachable

      - alert: RakestoneReplicaNotCaughtUp
        expr: min by (job, group, replica) (rakestone_caught_up) == 0
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "Replica {{ $labels.replica }} of group {{ $labels.group }} is recovering or lagging, or has a stalled disk."
          runbook: docs/operating/runbooks.md#rakestonereplicanotcaughtup

      - alert: RakestoneCommitsStalled
        expr: max by (job, group) (rakestone_commit_stalled) == 1
        for: 5s
        labels: { severity: critical }
        annotations:
          summary: "Group {{ $labels.group }} has a primary, but commits nothing."
          runbook: docs/operating/runbooks.md#rakestonecommitsstalled

      - alert: RakestoneReplicaAlarm
        expr: max by (job, group, replica) (rakestone_replica_alarms) > 0
        for: 30s
        labels: { severity: warning }
        annotations:
          summary: "Replica {{ $labels.replica }} of group {{ $labels.group }} has an alarm, which rakestone status shows."
          runbook: docs/operating/runbooks.md#rakestonereplicaalarm

      - alert: RakestoneReplicaLag
        expr: max by (job, group, replica) (quantile_over_time(0.5, rakestone_lag_seconds[1m])) > 0.25
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "Replica {{ $labels.replica }} of group {{ $labels.group }} is over 250 ms behind for half of the time."
          runbook: docs/operating/runbooks.md#rakestonereplicalag

      - alert: RakestoneFrequentTakeovers
        expr: max by (job, group) (changes(rakestone_epoch[10m])) > 3
        labels: { severity: warning }
        annotations:
          summary: "Group {{ $labels.group }} changed its primary more than three times in ten minutes."
          runbook: docs/operating/runbooks.md#rakestonefrequenttakeovers

      - alert: RakestoneDigestMismatch
        expr: max by (job, group) (rakestone_peer_digest_mismatch) == 1
        labels: { severity: critical }
        annotations:
          summary: "The replicas of group {{ $labels.group }} hold different states."
          runbook: docs/operating/runbooks.md#rakestonedigestmismatch

      - alert: RakestoneVenueBreak
        expr: |
          max by (job, group) (rakestone_alarms{kind="VENUE_BREAK"} and on (job, instance) rakestone:current) > 0
        labels: { severity: critical }
        annotations:
          summary: "A venue contradicts the journal of group {{ $labels.group }}, so its session admits no new order."
          runbook: docs/operating/runbooks.md#rakestonevenuebreak

      - alert: RakestoneOverLimit
        expr: |
          max by (job, group) (rakestone_alarms{kind="OVER_LIMIT"} and on (job, instance) rakestone:current) > 0
        labels: { severity: critical }
        annotations:
          summary: "An account of group {{ $labels.group }} is over a limit."
          runbook: docs/operating/runbooks.md#rakestoneoverlimit

      - alert: RakestoneMalformedEntry
        expr: |
          max by (job, group) (rakestone_alarms{kind="MALFORMED_ENTRY"} and on (job, instance) rakestone:current) > 0
        labels: { severity: critical }
        annotations:
          summary: "Group {{ $labels.group }} ignored a malformed journal entry."
          runbook: docs/operating/runbooks.md#rakestonemalformedentry

      - alert: RakestonePreviousDayExecution
        expr: |
          max by (job, group) (rakestone_alarms{kind="PREVIOUS_DAY_EXECUTION"} and on (job, instance) rakestone:current) > 0
        labels: { severity: warning }
        annotations:
          summary: "Group {{ $labels.group }} booked a fill or bust of an earlier day."
          runbook: docs/operating/runbooks.md#rakestonepreviousdayexecution

      - alert: RakestoneLowDiskSpaceDenials
        expr: |
          max by (job, group) (rakestone_alarms{kind="LOW_DISK_SPACE"} and on (job, instance) rakestone:current) > 0
        labels: { severity: critical }
        annotations:
          summary: "Group {{ $labels.group }} denies new orders because disk space is low."
          runbook: docs/operating/runbooks.md#rakestonelowdiskspacedenials

      - alert: RakestoneOtherAlarm
        expr: |
          max by (job, group, kind) (
            rakestone_alarms{kind!~"VENUE_BREAK|OVER_LIMIT|MALFORMED_ENTRY|PREVIOUS_DAY_EXECUTION|LOW_DISK_SPACE|SESSION_DOWN"}
            and on (job, instance) rakestone:current
          ) > 0
        labels: { severity: warning }
        annotations:
          summary: "Group {{ $labels.group }} has the alarm {{ $labels.kind }}."
          runbook: docs/operating/runbooks.md#rakestoneotheralarm

      - alert: RakestoneDiskFilling
        expr: |
          max by (job, group, replica) (
            rakestone_disk_space_low == 1 or predict_linear(rakestone_disk_free_bytes[15m], 3600) < 0
          )
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "The disk of replica {{ $labels.replica }} of group {{ $labels.group }} is nearly full, or will be within an hour."
          runbook: docs/operating/runbooks.md#rakestonediskfilling

      # With certificates that live for less than 90 days, lower the threshold.
      - alert: RakestoneCertificateExpiring
        expr: min by (job, group, replica, kind) (rakestone_certificate_expiry_timestamp_seconds) - time() < 30 * 86400
        labels: { severity: warning }
        annotations:
          summary: "The {{ $labels.kind }} certificate of replica {{ $labels.replica }} of group {{ $labels.group }} expires within 30 days."
          runbook: docs/operating/runbooks.md#rakestonecertificateexpiring

      - alert: RakestoneSessionDown
        expr: |
          max by (job, group, session, venue) (rakestone_session_trading) == 0
          and on (job, group) rakestone_role{role="PRIMARY"} == 1
          unless on (job, group) (rakestone_day_state{state="CLOSED"} == 1 and on (job, instance) rakestone:current)
          unless on (job, group, session) (rakestone_session_state{state="CLOSED"} == 1 and on (job, instance) rakestone:current)
        for: 10s
        labels: { severity: critical }
        annotations:
          summary: "Session {{ $labels.session }} to {{ $labels.venue }} is down."
          runbook: docs/operating/runbooks.md#rakestonesessiondown

      - alert: RakestoneVenueBacklog
        expr: |
          max by (job, group, session, venue) (
            rakestone_session_unanswered_requests and on (job, instance) rakestone:current
          ) > 10000
        for: 15s
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.venue }} has not answered over 10,000 requests of session {{ $labels.session }}."
          runbook: docs/operating/runbooks.md#rakestonevenuebacklog

      - alert: RakestoneCapacityDenials
        expr: |
          max by (job, group) (
            increase(rakestone_denied_requests_total{reason="CAPACITY"}[1m]) and on (job, instance) rakestone:current
          ) > 0
        labels: { severity: critical }
        annotations:
          summary: "Group {{ $labels.group }} denies orders because a capacity is reached."
          runbook: docs/operating/runbooks.md#rakestonecapacitydenials

      - alert: RakestoneLowCapacityMargin
        expr: |
          min by (job, group) (
            avg_over_time(rakestone_capacity_margin_ratio[30s]) and on (job, instance) rakestone:current
          ) < 0.1
        for: 30s
        labels: { severity: warning }
        annotations:
          summary: "A replica of group {{ $labels.group }} has under 10% of its processing time left."
          runbook: docs/operating/runbooks.md#rakestonelowcapacitymargin

      - alert: RakestoneOrdersTooOld
        expr: |
          max by (job, group) (
            increase(rakestone_denied_requests_total{reason="ORDER_TOO_OLD"}[1m]) and on (job, instance) rakestone:current
          ) > 0
        labels: { severity: critical }
        annotations:
          summary: "Group {{ $labels.group }} denies orders that waited longer than max_order_age_ms."
          runbook: docs/operating/runbooks.md#rakestoneorderstooold

      - alert: RakestoneHighCommitLatency
        expr: |
          histogram_quantile(0.99, sum by (job, group, le) (rate(rakestone_commit_latency_seconds_bucket[1m]))) > 0.005
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "The p99 commit latency of group {{ $labels.group }} is above 5 ms."
          runbook: docs/operating/runbooks.md#rakestonehighcommitlatency

      - alert: RakestoneNotionalNearLimit
        expr: |
          max by (job, group) (
            rakestone_limit_use_max_ratio{limit=~"(open|gross)_notional"} and on (job, instance) rakestone:current
          ) > 0.9
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "An account of group {{ $labels.group }} uses over 90% of a notional limit."
          runbook: docs/operating/runbooks.md#rakestonenotionalnearlimit

      - alert: RakestoneFirmNotionalNearLimit
        expr: >
          max by (job) (sum by (job, pseudonym) (
            max by (job, group, pseudonym) (
              rakestone_shared_limit_use_ratio{limit="gross_notional"} and on (job, instance) rakestone:current
            )
          )) > 0.9
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "Over all its groups, an account uses over 90% of its gross notional limit."
          runbook: docs/operating/runbooks.md#rakestonefirmnotionalnearlimit

      # Another group can offset the position of a shared account, so only the next rule applies to those.
      - alert: RakestonePositionNearLimit
        expr: |
          max by (job, group) (
            rakestone_limit_use_max_ratio{limit=~"long_position|short_position"} and on (job, instance) rakestone:current
          ) > 0.9
          unless on (job, group) rakestone_shared_limit_use_ratio
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "An account of group {{ $labels.group }} uses over 90% of a position limit."
          runbook: docs/operating/runbooks.md#rakestonepositionnearlimit

      - alert: RakestoneFirmPositionNearLimit
        expr: |
          max by (job) (sum by (job, limit, pseudonym) (
            max by (job, group, limit, pseudonym) (
              rakestone_shared_limit_use_ratio{limit=~"long_position|short_position"}
              and on (job, instance) rakestone:current
            )
          )) > 0.9
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "Over all its groups, an account uses over 90% of a position limit."
          runbook: docs/operating/runbooks.md#rakestonefirmpositionnearlimit

      - alert: RakestoneLimitCutPending
        expr: max by (job, group) (rakestone_allocation_pending_cuts and on (job, instance) rakestone:current) > 0
        for: 10s
        labels: { severity: critical }
        annotations:
          summary: "Another group has not confirmed a limit cut by group {{ $labels.group }}."
          runbook: docs/operating/runbooks.md#rakestonelimitcutpending

      - alert: RakestoneLimitsDiffer
        expr: count by (job, pseudonym) (count by (job, pseudonym, hash) (rakestone_shared_limits and on (job, instance) rakestone:current)) > 1
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: "A group lacks a change of the limits."
          runbook: docs/operating/runbooks.md#rakestonelimitsdiffer

      - alert: RakestoneHaltInForce
        expr: max by (job, group, scope) (rakestone_halts and on (job, instance) rakestone:current) > 0
        labels: { severity: info }
        annotations:
          summary: "Group {{ $labels.group }} has a halt or kill of scope {{ $labels.scope }}."
          runbook: docs/operating/runbooks.md#rakestonehaltinforce
