# Unit tests of alerts.yml, for `promtool test rules`. Each failure starts after one minute, and raises exactly its alert.
rule_files: [alerts.yml]
evaluation_interval: 5s
tests:
  - name: a healthy validator under load
    interval: 5s
    input_series:
      - { series: 'up{job="mojave"}', values: 1x180 }
      - { series: mojave_ready, values: 1x180 }
      - { series: mojave_spare_faults, values: 1x10 0x3 1x165 }
      - { series: mojave_pending_requests, values: 40x180 }
      - { series: mojave_round, values: 0+100x180 }
      - { series: mojave_certified_height, values: 100+100x180 }
      - { series: mojave_archived_height, values: 0+100x180 }
      - { series: mojave_channel_stall_milliseconds, values: 0x10 5000 0x168 }
      - { series: mojave_unarchived_volumes, values: 0x10 1x5 0x163 }
      - { series: mojave_missing_volumes, values: 0x10 1x2 0x166 }
      - { series: mojave_checkpoint_damaged, values: 0x180 }
      - { series: mojave_disk_pressure, values: 0x180 }
      - { series: mojave_misbehaving_validators, values: 0x180 }
      - { series: mojave_overloaded_refusals_total, values: 0x10 50x169 }
      - { series: mojave_ledger_time_lead_seconds, values: -0.2x180 }
      - { series: mojave_unconfirmed_clock_jump_milliseconds, values: 0x180 }
      - { series: mojave_next_credential_expiry_seconds, values: 9000000x180 }
      - { series: mojave_refused_clients_total, values: 0x180 }
      - { series: mojave_dropped_frames_total, values: 0x10 7x169 }
      - { series: mojave_datagram_frames_total, values: 0+5000x180 }
      - { series: 'mojave_commit_latency_seconds_bucket{le="0.2"}', values: 0+99x180 }
      - { series: 'mojave_commit_latency_seconds_bucket{le="5.0"}', values: 0+100x180 }
      - { series: 'mojave_commit_latency_seconds_bucket{le="+Inf"}', values: 0+100x180 }
    promql_expr_test:
      - { expr: 'count_over_time(ALERTS{alertstate="firing"}[15m])', eval_time: 15m, exp_samples: [] }

  - name: a healthy idle validator
    interval: 5s
    input_series:
      - { series: mojave_pending_requests, values: 0x180 }
      - { series: mojave_round, values: 7x180 }
      - { series: mojave_certified_height, values: 5x180 }
      - { series: mojave_archived_height, values: 5x180 }
      - { series: mojave_channel_stall_milliseconds, values: 0x180 }
      - { series: mojave_ledger_time_lead_seconds, values: 0-5x180 }
      - { series: mojave_next_credential_expiry_seconds, values: 0x180 }
      - { series: mojave_datagram_frames_total, values: 9x180 }
      - { series: mojave_ready, values: 1x180 }
    promql_expr_test:
      - { expr: 'count_over_time(ALERTS{alertstate="firing"}[15m])', eval_time: 15m, exp_samples: [] }

  - name: a stopped validator
    interval: 5s
    input_series:
      - { series: 'up{job="mojave"}', values: 1x12 0x12 }
    promql_expr_test:
      - expr: &firing count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 2m
        exp_samples: [{ labels: '{alertname="MojaveProcessDown"}', value: 1 }]

  - name: f stopped members of shard 0, a paused one of idle shard 1, and one of shard 2 that is cut off
    interval: 5s
    input_series:
      - { series: 'mojave_spare_faults{shard="0",validator="0-0"}', values: 3x12 0x12 }
      - { series: 'mojave_spare_faults{shard="0",validator="0-1"}', values: 3x12 0x12 }
      - { series: 'mojave_spare_faults{shard="1",validator="1-0"}', values: 1x25 }
      - { series: 'mojave_gateway_shard_spare_faults{shard="1"}', values: 1x12 0x12 }
      - { series: 'mojave_spare_faults{shard="2",validator="2-0"}', values: 3x12 -7x12 }
      - { series: 'mojave_spare_faults{shard="2",validator="2-1"}', values: 3x12 2x12 }
    promql_expr_test:
      - expr: count by (alertname, shard) (ALERTS{alertstate="firing", severity="critical"})
        eval_time: 2m
        exp_samples:
          - { labels: '{alertname="MojaveNoSpareFault",shard="0"}', value: 1 }
          - { labels: '{alertname="MojaveNoSpareFault",shard="1"}', value: 1 }

  - name: a validator that catches up
    interval: 5s
    input_series:
      - { series: mojave_ready, values: 1x12 0x12 }
      - { series: mojave_ledger_time_lead_seconds, values: 0x12 -900x12 }
      - { series: mojave_certified_height, values: 0+100x24 }
    promql_expr_test:
      - expr: *firing
        eval_time: 2m
        exp_samples: [{ labels: '{alertname="MojaveValidatorNotReady"}', value: 1 }]

  - name: a shard without a quorum
    interval: 5s
    input_series:
      - { series: mojave_pending_requests, values: 40x24 }
      - { series: mojave_certified_height, values: 0+100x12 1200x12 }
    promql_expr_test:
      - expr: *firing
        eval_time: 2m
        exp_samples: [{ labels: '{alertname="MojaveShardStalled"}', value: 1 }]

  - name: a stopped shard, seen from another
    interval: 5s
    input_series:
      - { series: mojave_channel_stall_milliseconds, values: 0x12 0+5000x12 }
      - { series: mojave_ready, values: 1x24 }
    promql_expr_test:
      - expr: *firing
        eval_time: 2m
        exp_samples: [{ labels: '{alertname="MojaveChannelBacklog"}', value: 1 }]

  - name: a stopped archiver
    interval: 5s
    input_series:
      - { series: mojave_archived_height, values: 0+100x12 1200x12 }
      - { series: mojave_certified_height, values: 0+100x24 }
    promql_expr_test:
      - expr: *firing
        eval_time: 2m
        exp_samples: [{ labels: '{alertname="MojaveArchiveBehind"}', value: 1 }]

  - name: a damaged volume
    interval: 5s
    input_series:
      - { series: mojave_missing_volumes, values: 0x12 1x12 }
    promql_expr_test:
      - expr: *firing
        eval_time: 2m
        exp_samples: [{ labels: '{alertname="MojaveVolumesMissing"}', value: 1 }]

  - name: a damaged checkpoint
    interval: 5s
    input_series:
      - { series: mojave_checkpoint_damaged, values: 0x12 1x12 }
    promql_expr_test:
      - expr: *firing
        eval_time: 2m
        exp_samples: [{ labels: '{alertname="MojaveCheckpointDamaged"}', value: 1 }]

  - name: a filling disk
    interval: 5s
    input_series:
      - { series: mojave_disk_pressure, values: 0x12 1x12 }
    promql_expr_test:
      - expr: *firing
        eval_time: 2m
        exp_samples: [{ labels: '{alertname="MojaveDiskFilling"}', value: 1 }]

  - name: a full disk
    interval: 5s
    input_series:
      - { series: mojave_disk_pressure, values: 0x12 3x12 }
    promql_expr_test:
      - expr: *firing
        eval_time: 2m
        exp_samples: [{ labels: '{alertname="MojaveDiskFull"}', value: 1 }]

  - name: a Byzantine member
    interval: 5s
    input_series:
      - { series: mojave_misbehaving_validators, values: 0x12 1x12 }
    promql_expr_test:
      - expr: *firing
        eval_time: 2m
        exp_samples: [{ labels: '{alertname="MojaveMisbehavior"}', value: 1 }]

  - name: an overload
    interval: 5s
    input_series:
      - { series: mojave_overloaded_refusals_total, values: 0x12 1+50x12 }
    promql_expr_test:
      - expr: *firing
        eval_time: 2m
        exp_samples: [{ labels: '{alertname="MojaveOverloaded"}', value: 1 }]

  - name: a clock that is behind
    interval: 5s
    input_series:
      - { series: mojave_ledger_time_lead_seconds, values: 0x12 30x12 }
    promql_expr_test:
      - expr: *firing
        eval_time: 2m
        exp_samples: [{ labels: '{alertname="MojaveClockSkew"}', value: 1 }]

  - name: a clock that is ahead
    interval: 5s
    input_series:
      - { series: mojave_ledger_time_lead_seconds, values: 0x12 -90x12 }
      - { series: mojave_certified_height, values: 0+100x24 }
      - { series: mojave_ready, values: 1x24 }
    promql_expr_test:
      - expr: *firing
        eval_time: 2m
        exp_samples: [{ labels: '{alertname="MojaveClockSkew"}', value: 1 }]

  - name: a clock that jumps
    interval: 5s
    input_series:
      - { series: mojave_unconfirmed_clock_jump_milliseconds, values: 0x12 3600000x12 }
      - { series: mojave_certified_height, values: 0+100x24 }
    promql_expr_test:
      - expr: *firing
        eval_time: 2m
        exp_samples: [{ labels: '{alertname="MojaveClockJump"}', value: 1 }]

  - name: a credential that expires in a day
    interval: 5s
    input_series:
      - { series: mojave_next_credential_expiry_seconds, values: 0x12 86400x12 }
    promql_expr_test:
      - expr: *firing
        eval_time: 2m
        exp_samples: [{ labels: '{alertname="MojaveCredentialExpiring"}', value: 1 }]

  - name: a client without a credential
    interval: 5s
    input_series:
      - { series: mojave_refused_clients_total, values: 0x12 1x12 }
    promql_expr_test:
      - expr: *firing
        eval_time: 2m
        exp_samples: [{ labels: '{alertname="MojaveClientsRefused"}', value: 1 }]

  - name: blocked UDP
    interval: 5s
    input_series:
      - { series: mojave_datagram_frames_total, values: 0+100x12 1200x12 }
      - { series: mojave_round, values: 0+100x24 }
    promql_expr_test:
      - expr: *firing
        eval_time: 2m
        exp_samples: [{ labels: '{alertname="MojaveDatagramsBlocked"}', value: 1 }]

  - name: slow commits
    interval: 5s
    input_series:
      - { series: 'mojave_commit_latency_seconds_bucket{le="0.2"}', values: 0+100x12 1200x12 }
      - { series: 'mojave_commit_latency_seconds_bucket{le="5.0"}', values: 0+100x24 }
      - { series: 'mojave_commit_latency_seconds_bucket{le="+Inf"}', values: 0+100x24 }
    promql_expr_test:
      - expr: *firing
        eval_time: 2m
        exp_samples: [{ labels: '{alertname="MojaveCommitsSlow"}', value: 1 }]

  - name: a volume that is never archived
    interval: 5s
    input_series:
      - { series: mojave_unarchived_volumes, values: 0x12 1x180 }
    promql_expr_test:
      - expr: *firing
        eval_time: 12m
        exp_samples: [{ labels: '{alertname="MojaveVolumesUnarchived"}', value: 1 }]

  - name: a slow reader
    interval: 5s
    input_series:
      - { series: mojave_dropped_frames_total, values: 0x12 1+1x180 }
    promql_expr_test:
      - expr: *firing
        eval_time: 2m
        exp_samples: [{ labels: '{alertname="MojaveFramesDropped"}', value: 1 }]

  - name: a backup that is a minute behind since its validators have forked, and one of a shard at light load
    interval: 5s
    input_series:
      - { series: 'mojave_archiver_recovery_lag_seconds{shard="0"}', values: 0+5x24 }
      - { series: 'mojave_archiver_recovery_lag_seconds{shard="1"}', values: 8x24 }
      - { series: 'mojave_archiver_fork_height{shard="0"}', values: 0x6 11x18 }
      - { series: 'mojave_archiver_fork_height{shard="1"}', values: 0x24 }
    promql_expr_test:
      - expr: *firing
        eval_time: 2m
        exp_samples:
          - { labels: '{alertname="MojaveBackupBehind"}', value: 1 }
          - { labels: '{alertname="MojaveArchiveContradicted"}', value: 1 }

  - name: a store that has lost blocks, of which validators lack some
    interval: 5s
    input_series:
      - { series: mojave_archiver_repaired_blocks_total, values: 0x12 40x24 }
      - { series: mojave_archiver_gaps_total, values: 0x12 1x24 }
    promql_expr_test:
      - expr: *firing
        eval_time: 2m
        exp_samples:
          - { labels: '{alertname="MojaveArchiveRepaired"}', value: 1 }
          - { labels: '{alertname="MojaveArchiveGap"}', value: 1 }

  - name: a store that loses a block which no validator has, after an overdue snapshot
    interval: 5s
    input_series:
      - { series: mojave_archiver_losses_total, values: 0x12 1x24 }
      - { series: mojave_archiver_missing_height, values: 0x12 70x24 }
      - { series: mojave_archiver_snapshot_height, values: 50x37 }
      - { series: mojave_archiver_snapshot_lag_seconds, values: 200000x37 }
    promql_expr_test:
      - expr: *firing
        eval_time: 2m
        exp_samples:
          - { labels: '{alertname="MojaveArchiveDamaged"}', value: 1 }
          - { labels: '{alertname="MojaveRestoreIncomplete"}', value: 1 }
          - { labels: '{alertname="MojaveSnapshotOverdue"}', value: 1 }

  - name: a gap that was known before, and that a snapshot covers
    interval: 5s
    input_series:
      - { series: mojave_archiver_losses_total, values: 1x37 }
      - { series: mojave_archiver_missing_height, values: 30x37 }
      - { series: mojave_archiver_snapshot_height, values: 50x37 }
      - { series: mojave_archiver_snapshot_lag_seconds, values: 90000x37 }
    promql_expr_test:
      - expr: *firing
        eval_time: 2m
        exp_samples: []

  - name: a planner that cannot read the control state
    interval: 5s
    input_series:
      - { series: mojave_planner_ready, values: 1x12 0x12 }
    promql_expr_test:
      - expr: *firing
        eval_time: 2m
        exp_samples: [{ labels: '{alertname="MojaveServiceNotReady"}', value: 1 }]

  - name: an idle shard without a quorum
    interval: 5s
    input_series:
      - { series: mojave_gateway_shard_has_quorum, values: 1x12 0x12 }
    promql_expr_test:
      - expr: *firing
        eval_time: 2m
        exp_samples: [{ labels: '{alertname="MojaveShardUnreachable"}', value: 1 }]

  - name: a stopped indexer
    interval: 5s
    input_series:
      - { series: mojave_gateway_index_lag_seconds, values: 0x12 5+5x12 }
    promql_expr_test:
      - expr: *firing
        eval_time: 2m
        exp_samples: [{ labels: '{alertname="MojaveIndexBehind"}', value: 1 }]

  - name: a gateway that cannot read its database, and one that missed a single query
    interval: 5s
    input_series:
      - { series: 'mojave_gateway_index_readable{instance="a"}', values: 1x12 0x12 }
      - { series: 'mojave_gateway_index_readable{instance="b"}', values: 1x20 0 1x3 }
    promql_expr_test:
      - expr: *firing
        eval_time: 2m
        exp_samples: [{ labels: '{alertname="MojaveIndexUnreadable"}', value: 1 }]

  - name: a validator that is cut off
    interval: 5s
    input_series:
      - { series: mojave_has_quorum, values: 1x12 0x12 }
    promql_expr_test:
      - expr: *firing
        eval_time: 2m
        exp_samples: [{ labels: '{alertname="MojaveValidatorCutOff"}', value: 1 }]

  - name: a restart loop of processes that never become ready
    interval: 5s
    input_series:
      - { series: mojave_ready, values: 1x12 0x2 stale 0x2 stale 0x2 stale }
      - { series: mojave_indexer_ready, values: 1x12 0x2 stale 0x2 stale 0x2 stale }
      - { series: mojave_indexer_index_lag_seconds, values: 0x12 20x2 stale 40x2 stale 60x2 stale }
    promql_expr_test:
      - expr: *firing
        eval_time: 2m
        exp_samples:
          - { labels: '{alertname="MojaveValidatorNotReady"}', value: 1 }
          - { labels: '{alertname="MojaveServiceNotReady"}', value: 1 }
          - { labels: '{alertname="MojaveIndexBehind"}', value: 1 }

  - name: a restart loop of a ready service, and one restart of a validator
    interval: 5s
    input_series:
      - { series: 'mojave_indexer_start_time_seconds{instance="a"}', values: 0x12 stale 70x3 stale 95x5 }
      - { series: 'mojave_start_time_seconds{instance="b"}', values: 0x12 stale 70x10 }
    promql_expr_test:
      - expr: *firing
        eval_time: 2m
        exp_samples: [{ labels: '{alertname="MojaveProcessRestarting"}', value: 1 }]
