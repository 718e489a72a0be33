# Prometheus alert rules. They need the job name `mojave`, and scrape and evaluation intervals of at most 5 s.
# The series of a stopped process are stale, so `last_over_time` keeps a restart from resetting the `for` of a rule.
groups:
  - name: mojave
    interval: 5s
    rules:
      - alert: MojaveProcessDown
        expr: up{job="mojave"} == 0
        for: 30s
        labels: { severity: warning }
        annotations:
          summary: The process does not answer. If it is a validator, one of the f faults is in use.
      - alert: MojaveNoSpareFault
        # The maximum ignores an observer that is cut off itself. Only a gateway notices a paused member of an idle committee.
        expr: |
          max by (shard) (last_over_time(mojave_spare_faults[10s])) <= 0
          or max by (shard) (last_over_time(mojave_gateway_shard_spare_faults[10s])) <= 0
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: At least f members of this shard's committee have failed, so one more failure stops it. `mojave status` names them.
      - alert: MojaveProcessRestarting
        expr: |
          changes(mojave_start_time_seconds[5m]) >= 2
          or changes({__name__=~"mojave_(gateway|indexer|planner|archiver)_start_time_seconds"}[5m]) >= 2
        labels: { severity: warning }
        annotations:
          summary: The process has restarted twice in 5 minutes. Its log has the cause.
      - alert: MojaveValidatorCutOff
        expr: last_over_time(mojave_has_quorum[15s]) == 0
        for: 20s
        labels: { severity: warning }
        annotations:
          summary: The validator reaches no quorum of its committee. Its links have failed, or more than f other members have failed or diverged.
      - alert: MojaveValidatorNotReady
        expr: last_over_time(mojave_ready[20s]) == 0
        for: 30s
        labels: { severity: warning }
        annotations:
          summary: The validator is recovering, catching up, cut off or out of disk space.
      - alert: MojaveShardStalled
        expr: mojave_pending_requests > 0 and changes(mojave_certified_height[20s]) == 0
        for: 20s
        labels: { severity: critical }
        annotations:
          summary: Requests wait, and no block is certified. The shard has no quorum, or this validator is cut off.
      - alert: MojaveChannelBacklog
        expr: mojave_channel_stall_milliseconds > 30000 and mojave_ready == 1
        labels: { severity: critical }
        annotations:
          summary: Another shard acknowledges nothing. It is down or unreachable.
      - alert: MojaveArchiveBehind
        expr: mojave_archived_height < mojave_certified_height offset 30s and changes(mojave_archived_height[30s]) == 0
        for: 15s
        labels: { severity: warning }
        annotations:
          summary: The archiver or its store has failed, so the disk grows.
      - alert: MojaveBackupBehind
        expr: mojave_archiver_recovery_lag_seconds > 60
        labels: { severity: critical }
        annotations:
          summary: A restore from the archive alone would lose over a minute of this shard, and of every shard that depends on it.
      - alert: MojaveArchiveContradicted
        expr: mojave_archiver_fork_height > 0
        labels: { severity: critical }
        annotations:
          summary: The validators have another chain than the archive, as after a start from old disks. Stop them, and use `mojave restore`.
      - alert: MojaveArchiveRepaired
        expr: increase(mojave_archiver_repaired_blocks_total[5m]) > 0
        labels: { severity: warning }
        annotations:
          summary: The store has lost blocks that validators still had. Run `mojave archive verify`, since it may have lost older ones.
      - alert: MojaveArchiveGap
        expr: mojave_archiver_gaps_total > 0
        labels: { severity: critical }
        annotations:
          summary: No validator has had a block that the archive lacks. A restore cannot pass it. Restart the archiver to clear this.
      - alert: MojaveArchiveDamaged
        expr: increase(mojave_archiver_losses_total[1h]) > 0
        labels: { severity: warning }
        annotations:
          summary: Blocks or parts of a snapshot are missing or damaged in the archive. `mojave archive verify` names them. Copy them back from a backup.
      - alert: MojaveRestoreIncomplete
        expr: mojave_archiver_missing_height > mojave_archiver_snapshot_height
        labels: { severity: critical }
        annotations:
          summary: The archive lacks a block after its newest intact snapshot, so a restore would lose every later one. Copy it back, or run `mojave archive snapshot --from-validators`.
      - alert: MojaveSnapshotOverdue
        expr: mojave_archiver_snapshot_lag_seconds > 2 * 86400
        labels: { severity: warning }
        annotations:
          summary: "`mojave archive snapshot` has not succeeded for two days. Keep the last snapshot from being deleted."
      - alert: MojaveVolumesUnarchived
        expr: mojave_unarchived_volumes > 0
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: Sealed records have no copy in the archive.
      - alert: MojaveVolumesMissing
        expr: mojave_missing_volumes > 0
        for: 45s
        labels: { severity: warning }
        annotations:
          summary: Sealed records are missing, damaged or unchecked. Replace no other disk of this committee.
      - alert: MojaveCheckpointDamaged
        expr: mojave_checkpoint_damaged == 1
        labels: { severity: warning }
        annotations:
          summary: The validator is repairing its checkpoint. Replace no other disk of this committee, and check this machine.
      - alert: MojaveDiskFilling
        expr: mojave_disk_pressure == 1
        labels: { severity: warning }
        annotations:
          summary: The disk is filling.
      - alert: MojaveDiskFull
        expr: mojave_disk_pressure >= 2
        labels: { severity: critical }
        annotations:
          summary: The validator refuses requests for lack of disk space.
      - alert: MojaveMisbehavior
        expr: mojave_misbehaving_validators > 0
        labels: { severity: critical }
        annotations:
          summary: A member sent invalid or conflicting messages. `mojave status` names it.
      - alert: MojaveOverloaded
        expr: rate(mojave_overloaded_refusals_total[20s]) > 0
        for: 30s
        labels: { severity: warning }
        annotations:
          summary: The shard is at its capacity, or a channel is full.
      - alert: MojaveClockSkew
        expr: |
          mojave_ledger_time_lead_seconds > 5
          or (mojave_ledger_time_lead_seconds < -60 and changes(mojave_certified_height[20s]) > 0 and mojave_ready == 1)
        for: 30s
        labels: { severity: warning }
        annotations:
          summary: The clock of this machine, or of most of its committee, is wrong.
      - alert: MojaveClockJump
        # A start after a long stop looks like a jump too, until a client confirms the clock.
        expr: mojave_unconfirmed_clock_jump_milliseconds > 0 and changes(mojave_certified_height[20s]) > 0
        for: 30s
        labels: { severity: warning }
        annotations:
          summary: The wall clock has jumped ahead, and no other clock has confirmed it.
      - alert: MojaveCredentialExpiring
        expr: (mojave_next_credential_expiry_seconds > 0) - time() < 14 * 86400
        labels: { severity: warning }
        annotations:
          summary: The credential of a connected client expires within two weeks.
      - alert: MojaveClientsRefused
        expr: increase(mojave_refused_clients_total[5m]) > 0
        labels: { severity: warning }
        annotations:
          summary: A client has no valid credential. The log gives its address and the cause.
      - alert: MojaveFramesDropped
        expr: rate(mojave_dropped_frames_total[20s]) > 0
        for: 30s
        labels: { severity: warning }
        annotations:
          summary: A peer or a client reads too slowly.
      - alert: MojaveDatagramsBlocked
        expr: rate(mojave_datagram_frames_total[20s]) == 0 and delta(mojave_round[20s]) > 20
        for: 30s
        labels: { severity: warning }
        annotations:
          summary: UDP between validators is blocked or lossy, so they use TCP.
      - alert: MojaveCommitsSlow
        expr: histogram_quantile(0.5, rate(mojave_commit_latency_seconds_bucket[20s])) > 1
        for: 30s
        labels: { severity: warning }
        annotations:
          summary: The median commit takes over 1 s. Look for packet loss, a slow disk or too little CPU.
      - alert: MojaveServiceNotReady
        expr: 'last_over_time({__name__=~"mojave_(gateway|indexer|planner|archiver)_ready"}[20s]) == 0'
        for: 30s
        labels: { severity: warning }
        annotations:
          summary: The service cannot do its job. Its /ready gives the reasons.
      - alert: MojaveShardUnreachable
        expr: 'last_over_time({__name__=~"mojave_(gateway|indexer)_shard_has_quorum"}[20s]) == 0'
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: No quorum of this shard answers the service.
      - alert: MojaveIndexUnreadable
        expr: 'last_over_time({__name__=~"mojave_(gateway|indexer)_index_readable"}[20s]) == 0'
        for: 30s
        labels: { severity: warning }
        annotations:
          summary: The index database does not answer the service or has a broken chain, so history is unavailable.
      - alert: MojaveIndexBehind
        expr: 'last_over_time({__name__=~"mojave_(gateway|indexer)_index_lag_seconds"}[20s]) > 10'
        for: 30s
        labels: { severity: warning }
        annotations:
          summary: The index is over 10 s behind the ledger, so history is unavailable by default.
