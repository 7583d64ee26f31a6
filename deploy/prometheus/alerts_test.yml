# Each test expects no firing alert at the first time, and exactly the named alert at the second.
rule_files: [alerts.yml]
evaluation_interval: 5s

tests:
  - name: a failed scrape fires only if it persists
    interval: 5s
    input_series:
      - series: up{job="rakestone", instance="a"}
        values: 1 0 1x8 0x20
    promql_expr_test:
      - eval_time: 10s
        # Most tests have no `up` series.
        expr: &firing count by (alertname) (ALERTS{alertstate="firing", alertname!="RakestoneNotScraped"})
        exp_samples: []
      - eval_time: 90s
        expr: *firing
        exp_samples: [{ labels: '{alertname="RakestoneGatewayDown"}', value: 1 }]

  - name: a failover is not an outage
    interval: 5s
    input_series:
      - series: rakestone_role{instance="a", group="1", replica="0", role="PRIMARY"}
        values: 1 0x30
      - series: rakestone_role{instance="b", group="1", replica="1", role="PRIMARY"}
        values: 0 0 1x8 0x20
    promql_expr_test:
      - { eval_time: 10s, exp_samples: [], expr: *firing }
      - eval_time: 90s
        expr: *firing
        exp_samples: [{ labels: '{alertname="RakestoneNoPrimary"}', value: 1 }]

  - name: a one-way partition fires
    interval: 5s
    input_series:
      - series: rakestone_peer_reachable{instance="a", group="1", replica="0", peer="2"}
        values: 1x10 0x30
      - series: rakestone_peer_reachable{instance="b", group="1", replica="1", peer="2"}
        values: 1x40
    promql_expr_test:
      - { eval_time: 1m, exp_samples: [], expr: *firing }
      - eval_time: 2m
        expr: *firing
        exp_samples: [{ labels: '{alertname="RakestonePeerUnreachable"}', value: 1 }]

  - name: a restart is shorter than a rebuild
    interval: 5s
    input_series:
      - series: rakestone_caught_up{instance="b", group="1", replica="1"}
        values: 1x60
      - series: rakestone_caught_up{instance="a", group="1", replica="0"}
        values: 1 0x30
    promql_expr_test:
      - { eval_time: 30s, exp_samples: [], expr: *firing }
      - eval_time: 2m
        expr: *firing
        exp_samples: [{ labels: '{alertname="RakestoneReplicaNotCaughtUp"}', value: 1 }]

  - name: stalled disks stop the commits
    interval: 5s
    input_series:
      - series: rakestone_commit_stalled{instance="a", group="1", replica="0"}
        values: 1x12
      - series: rakestone_replica_alarms{instance="b", group="1", replica="1"}
        values: 1x12
    promql_expr_test:
      - eval_time: 1m
        expr: *firing
        exp_samples:
          - { labels: '{alertname="RakestoneCommitsStalled"}', value: 1 }
          - { labels: '{alertname="RakestoneReplicaAlarm"}', value: 1 }

  - name: a rolling restart changes the epoch up to three times
    interval: 5s
    input_series:
      - series: rakestone_epoch{instance="a", group="1", replica="0"}
        values: 3 4 5 6x10 7x10
    promql_expr_test:
      - { eval_time: 1m, exp_samples: [], expr: *firing }
      - eval_time: 90s
        expr: *firing
        exp_samples: [{ labels: '{alertname="RakestoneFrequentTakeovers"}', value: 1 }]

  - name: a digest mismatch fires at once
    interval: 5s
    input_series:
      - series: rakestone_peer_digest_mismatch{instance="a", group="1", replica="0", peer="1"}
        values: 0 1
    promql_expr_test:
      - { eval_time: 0s, exp_samples: [], expr: *firing }
      - eval_time: 5s
        expr: *firing
        exp_samples: [{ labels: '{alertname="RakestoneDigestMismatch"}', value: 1 }]

  - name: a break that a rebuilding replica replays does not fire
    interval: 5s
    input_series:
      - series: rakestone_caught_up{instance="a", group="1", replica="0"}
        values: 1x60
      - series: rakestone_alarms{instance="a", group="1", replica="0", kind="VENUE_BREAK"}
        values: 0 1
      - series: rakestone_caught_up{instance="b", group="1", replica="1"}
        values: 0 0
      - series: rakestone_alarms{instance="b", group="1", replica="1", kind="VENUE_BREAK"}
        values: 1 1
    promql_expr_test:
      - { eval_time: 0s, exp_samples: [], expr: *firing }
      - eval_time: 5s
        expr: *firing
        exp_samples: [{ labels: '{alertname="RakestoneVenueBreak"}', value: 1 }]

  - name: alarm OVER_LIMIT fires at once
    interval: 5s
    input_series:
      - series: rakestone_caught_up{instance="a", group="1", replica="0"}
        values: 1x60
      - series: rakestone_alarms{instance="a", group="1", replica="0", kind="OVER_LIMIT"}
        values: 0 1
    promql_expr_test:
      - { eval_time: 0s, exp_samples: [], expr: *firing }
      - eval_time: 5s
        expr: *firing
        exp_samples: [{ labels: '{alertname="RakestoneOverLimit"}', value: 1 }]

  - name: alarm MALFORMED_ENTRY fires at once
    interval: 5s
    input_series:
      - series: rakestone_caught_up{instance="a", group="1", replica="0"}
        values: 1x60
      - series: rakestone_alarms{instance="a", group="1", replica="0", kind="MALFORMED_ENTRY"}
        values: 0 1
    promql_expr_test:
      - { eval_time: 0s, exp_samples: [], expr: *firing }
      - eval_time: 5s
        expr: *firing
        exp_samples: [{ labels: '{alertname="RakestoneMalformedEntry"}', value: 1 }]

  - name: alarm PREVIOUS_DAY_EXECUTION fires at once
    interval: 5s
    input_series:
      - series: rakestone_caught_up{instance="a", group="1", replica="0"}
        values: 1x60
      - series: rakestone_alarms{instance="a", group="1", replica="0", kind="PREVIOUS_DAY_EXECUTION"}
        values: 0 1
    promql_expr_test:
      - { eval_time: 0s, exp_samples: [], expr: *firing }
      - eval_time: 5s
        expr: *firing
        exp_samples: [{ labels: '{alertname="RakestonePreviousDayExecution"}', value: 1 }]

  - name: alarm LOW_DISK_SPACE fires at once
    interval: 5s
    input_series:
      - series: rakestone_caught_up{instance="a", group="1", replica="0"}
        values: 1x60
      - series: rakestone_alarms{instance="a", group="1", replica="0", kind="LOW_DISK_SPACE"}
        values: 0 1
    promql_expr_test:
      - { eval_time: 0s, exp_samples: [], expr: *firing }
      - eval_time: 5s
        expr: *firing
        exp_samples: [{ labels: '{alertname="RakestoneLowDiskSpaceDenials"}', value: 1 }]

  - name: a disk that loses 20 MB/s of 50 GB fires
    interval: 5s
    input_series:
      - series: rakestone_disk_free_bytes{instance="a", group="1", replica="0"}
        values: 50000000000x60 50000000000-100000000x180
    promql_expr_test:
      - { eval_time: 5m, exp_samples: [], expr: *firing }
      - eval_time: 20m
        expr: *firing
        exp_samples: [{ labels: '{alertname="RakestoneDiskFilling"}', value: 1 }]

  - name: a nearly full disk fires without a trend
    interval: 5s
    input_series:
      - series: rakestone_disk_space_low{instance="a", group="1", replica="0"}
        values: 0x30 1x30
    promql_expr_test:
      - { eval_time: 150s, exp_samples: [], expr: *firing }
      - eval_time: 5m
        expr: *firing
        exp_samples: [{ labels: '{alertname="RakestoneDiskFilling"}', value: 1 }]

  - name: a session may be down while the day is closed
    interval: 5s
    input_series:
      - series: rakestone_caught_up{instance="a", group="1", replica="0"}
        values: 1x60
      - series: rakestone_session_trading{instance="a", group="1", replica="0", session="1", venue="ALPHA"}
        values: 0x30
      - series: rakestone_role{instance="a", group="1", replica="0", role="PRIMARY"}
        values: 1x30
      - series: rakestone_day_state{instance="a", group="1", replica="0", state="CLOSED"}
        values: 1x10 0x20
    promql_expr_test:
      - { eval_time: 45s, exp_samples: [], expr: *firing }
      - eval_time: 90s
        expr: *firing
        exp_samples: [{ labels: '{alertname="RakestoneSessionDown"}', value: 1 }]

  - name: a standby does not trade on a session that is up
    interval: 5s
    input_series:
      - series: rakestone_session_trading{instance="a", group="1", replica="0", session="1", venue="ALPHA"}
        values: 1x10 0x20
      - series: rakestone_session_trading{instance="b", group="1", replica="1", session="1", venue="ALPHA"}
        values: 0x30
      - series: rakestone_role{instance="a", group="1", replica="0", role="PRIMARY"}
        values: 1x30
    promql_expr_test:
      - { eval_time: 45s, exp_samples: [], expr: *firing }
      - eval_time: 90s
        expr: *firing
        exp_samples: [{ labels: '{alertname="RakestoneSessionDown"}', value: 1 }]

  - name: a venue outside its trading hours is not down
    interval: 5s
    input_series:
      - series: rakestone_caught_up{instance="a", group="1", replica="0"}
        values: 1x30
      - series: rakestone_role{instance="a", group="1", replica="0", role="PRIMARY"}
        values: 1x30
      - series: rakestone_session_trading{instance="a", group="1", replica="0", session="1", venue="ALPHA"}
        values: 0x30
      - series: rakestone_session_state{instance="a", group="1", replica="0", session="1", venue="ALPHA", state="CLOSED"}
        values: 1x14 0x15
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertname="RakestoneSessionDown", alertstate="firing"})
        eval_time: 60s
        exp_samples: []
      - expr: count by (alertname) (ALERTS{alertname="RakestoneSessionDown", alertstate="firing"})
        eval_time: 150s
        exp_samples: [{ labels: '{alertname="RakestoneSessionDown"}', value: 1 }]

  - name: a burst is not a backlog
    interval: 5s
    input_series:
      - series: rakestone_caught_up{instance="a", group="1", replica="0"}
        values: 1x60
      - series: rakestone_session_unanswered_requests{instance="a", group="1", replica="0", session="1", venue="ALPHA"}
        values: 50000 10x9 50000x20
    promql_expr_test:
      - { eval_time: 20s, exp_samples: [], expr: *firing }
      - eval_time: 90s
        expr: *firing
        exp_samples: [{ labels: '{alertname="RakestoneVenueBacklog"}', value: 1 }]

  - name: only capacity denials fire
    interval: 5s
    input_series:
      - series: rakestone_caught_up{instance="a", group="1", replica="0"}
        values: 1x60
      - series: rakestone_denied_requests_total{instance="a", group="1", replica="0", reason="CAPACITY"}
        values: 0x10 1x10
      - series: rakestone_denied_requests_total{instance="a", group="1", replica="0", reason="RATE_LIMIT"}
        values: 0+9x20
    promql_expr_test:
      - { eval_time: 45s, exp_samples: [], expr: *firing }
      - eval_time: 70s
        expr: *firing
        exp_samples: [{ labels: '{alertname="RakestoneCapacityDenials"}', value: 1 }]

  - name: a low margin fires before overload denies orders
    interval: 5s
    input_series:
      - series: rakestone_caught_up{instance="a", group="1", replica="0"}
        values: 1x60
      - series: rakestone_capacity_margin_ratio{instance="a", group="1", replica="0"}
        values: 0.6x10 0.05x50
      - series: rakestone_denied_requests_total{instance="a", group="1", replica="0", reason="ORDER_TOO_OLD"}
        values: 0x40 9x10
    promql_expr_test:
      - { eval_time: 70s, exp_samples: [], expr: *firing }
      - eval_time: 150s
        expr: *firing
        exp_samples: [{ labels: '{alertname="RakestoneLowCapacityMargin"}', value: 1 }]
      - eval_time: 220s
        expr: *firing
        exp_samples:
          - { labels: '{alertname="RakestoneLowCapacityMargin"}', value: 1 }
          - { labels: '{alertname="RakestoneOrdersTooOld"}', value: 1 }

  - name: two percent of slow commits fire
    interval: 5s
    input_series:
      - series: rakestone_commit_latency_seconds_bucket{instance="a", group="1", replica="0", le="0.005"}
        values: 0+100x40 4098+98x60
      - series: rakestone_commit_latency_seconds_bucket{instance="a", group="1", replica="0", le="0.01"}
        values: 0+100x101
      - series: rakestone_commit_latency_seconds_bucket{instance="a", group="1", replica="0", le="+Inf"}
        values: 0+100x101
    promql_expr_test:
      - { eval_time: 3m, exp_samples: [], expr: *firing }
      - eval_time: 8m
        expr: *firing
        exp_samples: [{ labels: '{alertname="RakestoneHighCommitLatency"}', value: 1 }]

  - name: a fully used order rate does not fire the notional alert
    interval: 5s
    input_series:
      - series: rakestone_caught_up{instance="a", group="1", replica="0"}
        values: 1x60
      - series: rakestone_limit_use_max_ratio{instance="a", group="1", replica="0", limit="gross_notional"}
        values: 0.9x20 0.95x20
      - series: rakestone_limit_use_max_ratio{instance="a", group="1", replica="0", limit="order_rate"}
        values: 1x40
    promql_expr_test:
      - { eval_time: 90s, exp_samples: [], expr: *firing }
      - eval_time: 3m
        expr: *firing
        exp_samples: [{ labels: '{alertname="RakestoneNotionalNearLimit"}', value: 1 }]

  - name: the use of a shared limit is summed over groups, but not over replicas or accounts
    interval: 5s
    input_series:
      - series: rakestone_caught_up{instance="a", group="1", replica="0"}
        values: 1x60
      - series: rakestone_caught_up{instance="b", group="1", replica="1"}
        values: 1x60
      - series: rakestone_caught_up{instance="c", group="2", replica="0"}
        values: 1x60
      - series: rakestone_shared_limit_use_ratio{instance="a", group="1", replica="0", pseudonym="a1", limit="gross_notional"}
        values: 0.5x40
      - series: rakestone_shared_limit_use_ratio{instance="b", group="1", replica="1", pseudonym="a1", limit="gross_notional"}
        values: 0.5x40
      - series: rakestone_shared_limit_use_ratio{instance="c", group="2", replica="0", pseudonym="a1", limit="gross_notional"}
        values: 0.3x20 0.45x20
      - series: rakestone_shared_limit_use_ratio{instance="c", group="2", replica="0", pseudonym="b2", limit="gross_notional"}
        values: 0.6x40
    promql_expr_test:
      - { eval_time: 90s, exp_samples: [], expr: *firing }
      - eval_time: 3m
        expr: *firing
        exp_samples: [{ labels: '{alertname="RakestoneFirmNotionalNearLimit"}', value: 1 }]

  - name: a halt fires at once
    interval: 5s
    input_series:
      - series: rakestone_caught_up{instance="a", group="1", replica="0"}
        values: 1x60
      - series: rakestone_halts{instance="a", group="1", replica="0", scope="FIRM"}
        values: 0 1
    promql_expr_test:
      - { eval_time: 0s, exp_samples: [], expr: *firing }
      - eval_time: 5s
        expr: *firing
        exp_samples: [{ labels: '{alertname="RakestoneHaltInForce"}', value: 1 }]

  - name: a limit cut fires only if it stays pending
    interval: 5s
    input_series:
      - series: rakestone_caught_up{instance="a", group="1", replica="0"}
        values: 1x60
      - series: rakestone_allocation_pending_cuts{instance="a", group="1", replica="0"}
        values: 1 0x9 1x20
    promql_expr_test:
      - { eval_time: 0s, exp_samples: [], expr: *firing }
      - eval_time: 90s
        expr: *firing
        exp_samples: [{ labels: '{alertname="RakestoneLimitCutPending"}', value: 1 }]

  - name: a rebuilding replica silences no alert
    interval: 5s
    input_series:
      - series: rakestone_caught_up{instance="a", group="1", replica="0"}
        values: 1x60
      - series: rakestone_caught_up{instance="b", group="1", replica="1"}
        values: 0x60
      - series: rakestone_role{instance="a", group="1", replica="0", role="PRIMARY"}
        values: 1x60
      - series: rakestone_role{instance="b", group="1", replica="1", role="PRIMARY"}
        values: 0x60
      - series: rakestone_day_state{instance="a", group="1", replica="0", state="CLOSED"}
        values: 0x60
      - series: rakestone_day_state{instance="b", group="1", replica="1", state="CLOSED"}
        values: 1x60
      - series: rakestone_session_trading{instance="a", group="1", replica="0", session="1", venue="ALPHA"}
        values: 0x60
      - series: rakestone_session_trading{instance="b", group="1", replica="1", session="1", venue="ALPHA"}
        values: 0x60
      - series: rakestone_session_unanswered_requests{instance="a", group="1", replica="0", session="1", venue="ALPHA"}
        values: 50000x60
      - series: rakestone_session_unanswered_requests{instance="b", group="1", replica="1", session="1", venue="ALPHA"}
        values: 0x60
      - series: rakestone_denied_requests_total{instance="a", group="1", replica="0", reason="CAPACITY"}
        values: 0+100x60
      - series: rakestone_denied_requests_total{instance="b", group="1", replica="1", reason="CAPACITY"}
        values: 0x60
      - series: rakestone_allocation_pending_cuts{instance="a", group="1", replica="0"}
        values: 1x60
      - series: rakestone_allocation_pending_cuts{instance="b", group="1", replica="1"}
        values: 0x60
      - series: rakestone_limit_use_max_ratio{instance="a", group="1", replica="0", limit="gross_notional"}
        values: 1x60
      - series: rakestone_limit_use_max_ratio{instance="b", group="1", replica="1", limit="gross_notional"}
        values: 0x60
      - series: rakestone_limit_use_max_ratio{instance="a", group="1", replica="0", limit="short_position"}
        values: 1x60
      - series: rakestone_limit_use_max_ratio{instance="b", group="1", replica="1", limit="short_position"}
        values: 0x60
    promql_expr_test:
      - { eval_time: 0s, exp_samples: [], expr: *firing }
      - eval_time: 2m
        expr: *firing
        exp_samples:
          - { labels: '{alertname="RakestoneReplicaNotCaughtUp"}', value: 1 }
          - { labels: '{alertname="RakestoneSessionDown"}', value: 1 }
          - { labels: '{alertname="RakestoneVenueBacklog"}', value: 1 }
          - { labels: '{alertname="RakestoneCapacityDenials"}', value: 1 }
          - { labels: '{alertname="RakestoneLimitCutPending"}', value: 1 }
          - { labels: '{alertname="RakestoneNotionalNearLimit"}', value: 1 }
          - { labels: '{alertname="RakestonePositionNearLimit"}', value: 1 }

  - name: a lagging primary that trades still raises alarms
    interval: 5s
    input_series:
      - series: rakestone_caught_up{instance="a", group="1", replica="0"}
        values: 0x60
      - series: rakestone_session_trading{instance="a", group="1", replica="0", session="1", venue="ALPHA"}
        values: 1x60
      - series: rakestone_alarms{instance="a", group="1", replica="0", kind="NEW_KIND"}
        values: 0x5 1x10
    promql_expr_test:
      - { eval_time: 20s, exp_samples: [], expr: *firing }
      - eval_time: 40s
        expr: *firing
        exp_samples:
          - { labels: '{alertname="RakestoneOtherAlarm"}', value: 1 }

  - name: a group without a current replica is not healthy
    interval: 5s
    input_series:
      - series: rakestone_caught_up{instance="a", group="1", replica="0"}
        values: 1 0x30
      - series: rakestone_role{instance="a", group="1", replica="0", role="PRIMARY"}
        values: 1x30
    promql_expr_test:
      - { eval_time: 10s, exp_samples: [], expr: *firing }
      - eval_time: 30s
        expr: *firing
        exp_samples:
          - { labels: '{alertname="RakestoneStateUnknown"}', value: 1 }

  - name: a lag fires only if it is frequent
    interval: 5s
    input_series:
      - series: rakestone_lag_seconds{instance="a", group="1", replica="0"}
        values: 0x10 5 0x20 0.3x40
    promql_expr_test:
      - { eval_time: 150s, exp_samples: [], expr: *firing }
      - eval_time: 5m
        expr: *firing
        exp_samples:
          - { labels: '{alertname="RakestoneReplicaLag"}', value: 1 }

  - name: a shared position fires only when no other group offsets it
    interval: 5s
    input_series:
      - series: rakestone_caught_up{instance="a", group="1", replica="0"}
        values: 1x60
      - series: rakestone_caught_up{instance="c", group="2", replica="0"}
        values: 1x60
      - series: rakestone_limit_use_max_ratio{instance="a", group="1", replica="0", limit="long_position"}
        values: 0.95x60
      - series: rakestone_shared_limit_use_ratio{instance="a", group="1", replica="0", pseudonym="a1", limit="long_position"}
        values: 0.95x60
      - series: rakestone_shared_limit_use_ratio{instance="c", group="2", replica="0", pseudonym="a1", limit="long_position"}
        values: -0.5x20 0.05x30
    promql_expr_test:
      - { eval_time: 90s, exp_samples: [], expr: *firing }
      - eval_time: 3m
        expr: *firing
        exp_samples:
          - { labels: '{alertname="RakestoneFirmPositionNearLimit"}', value: 1 }

  - name: different limits fire until the groups agree
    interval: 5s
    input_series:
      - series: rakestone_caught_up{instance="a", group="1", replica="0"}
        values: 1x60
      - series: rakestone_caught_up{instance="b", group="2", replica="0"}
        values: 1x60
      - series: rakestone_role{instance="a", group="1", replica="0", role="PRIMARY"}
        values: 1x60
      - series: rakestone_role{instance="b", group="2", replica="0", role="PRIMARY"}
        values: 1x60
      - series: rakestone_shared_limits{instance="a", group="1", replica="0", pseudonym="a1", hash="new"}
        values: 1x60
      - series: rakestone_shared_limits{instance="b", group="2", replica="0", pseudonym="a1", hash="old"}
        values: 1x20 stale
      - series: rakestone_shared_limits{instance="b", group="2", replica="0", pseudonym="a1", hash="new"}
        values: _x21 1x30
    promql_expr_test:
      - eval_time: 90s
        expr: *firing
        exp_samples: [{ labels: '{alertname="RakestoneLimitsDiffer"}', value: 1 }]
      - { eval_time: 3m, exp_samples: [], expr: *firing }

  - name: a certificate fires from 30 days before its expiry until it is renewed
    interval: 5s
    input_series:
      # 30 days and 60 s after the start of the test, then 365 days.
      - series: rakestone_certificate_expiry_timestamp_seconds{instance="a", group="1", replica="0", kind="server"}
        values: 2592060x20 31536000x20
    promql_expr_test:
      - { eval_time: 55s, exp_samples: [], expr: *firing }
      - eval_time: 90s
        expr: *firing
        exp_samples: [{ labels: '{alertname="RakestoneCertificateExpiring"}', value: 1 }]
      - { eval_time: 2m, exp_samples: [], expr: *firing }

  - name: a job without targets fires
    interval: 5s
    input_series:
      - series: up{job="rakestone", instance="a"}
        values: 1x20 stale
    promql_expr_test:
      - { eval_time: 90s, exp_samples: [], expr: &all_firing 'count by (alertname) (ALERTS{alertstate="firing"})' }
      - eval_time: 3m
        expr: *all_firing
        exp_samples: [{ labels: '{alertname="RakestoneNotScraped"}', value: 1 }]
