# Journal

The history behind the [manual](../README.md). An entry in `decisions/` has a problem, the options that were tried with their numbers, and the
choice. An entry in `bugs/` has a symptom, its cause and its test.

Entries describe the code as it was when they were written, and some decisions end with the detailed rules of release 0.2.0.
The [README](../README.md#known-issues) lists the bugs that are still open.

## Decisions

### Consensus

- [commit-rule](decisions/commit-rule.md): A fast path in which every eligible author leads, and a coin for the fallback
- [absent-leaders](decisions/absent-leaders.md): Abstentions decide the slot of a missing leader at once
- [consensus-certificates](decisions/consensus-certificates.md): Fewer signatures to verify per round
- [consensus-latency](decisions/consensus-latency.md): How long a round waits for slow authors
- [consensus-timeouts](decisions/consensus-timeouts.md): Timeouts that loss does not lengthen and long delay does not defeat
- [tentative-blocks](decisions/tentative-blocks.md): Signing a block before its decision, and relaying it before its certificate
- [payload-budget](decisions/payload-budget.md): What one author may order
- [coin-ceremony](decisions/coin-ceremony.md): Coin keys without a dealer, and the placement of validators
- [ledger-time](decisions/ledger-time.md): Why no author can date a request in the past
- [one-time](decisions/one-time.md): Reads use only the time of blocks

### Validator

- [validator-pipeline](decisions/validator-pipeline.md): One protocol thread, and who verifies and relays what
- [execution-thread](decisions/execution-thread.md): Large commits leave the protocol thread
- [execution-structure](decisions/execution-structure.md): The parts of the executor
- [execution-state](decisions/execution-state.md): The caches that execution needs
- [execution-cost](decisions/execution-cost.md): Execution with cold CPU caches
- [signature-verification](decisions/signature-verification.md): Batch verification, and why it is our own
- [catch-up-skips-signatures](decisions/catch-up-skips-signatures.md): Verdicts on ranges of heights
- [timers](decisions/timers.md): One timer table and one retry timer
- [turn-pacing](decisions/turn-pacing.md): Fewer and larger rounds while CPUs are scarce
- [automatic-tuning](decisions/automatic-tuning.md): Defaults that follow from the host and genesis

### Overload and fairness

- [overload](decisions/overload.md): Goodput at twice the capacity
- [flow-control](decisions/flow-control.md): Windows that follow measured rates and delays
- [overload-backlog](decisions/overload-backlog.md): Refused calls, and the moves that would help them
- [sender-budgets](decisions/sender-budgets.md): Counting the work that a message causes
- [fair-queues](decisions/fair-queues.md): Sharing each resource instead of capping each sender
- [bots](decisions/bots.md): Ranking senders by their recent requests
- [order-rate](decisions/order-rate.md): Rejecting excess orders on the buyer's shard
- [state-quotas](decisions/state-quotas.md): Daily limits on state that costs no money
- [deleted-rows](decisions/deleted-rows.md): Reads that walk over deletions
- [old-block-reads](decisions/old-block-reads.md): Disk reads that a peer can ask for
- [slow-start](decisions/slow-start.md): A window follows a step within a few round trips
- [fee-shard](decisions/fee-shard.md): What a fee costs its shard, why fees are not summed, and cheaper row look-ups
- [hot-shard-limit](decisions/hot-shard-limit.md): A stricter limit keeps the queue before a hot shard short, so that its moves are fast
- [backlog-pacing](decisions/backlog-pacing.md): How fast a client sends its backlog, when it resends, and how a gateway ends an overload

### Moves and the planner

- [move-model](decisions/move-model.md): Checking every interleaving of a move
- [channel-and-move-backlogs](decisions/channel-and-move-backlogs.md): Backlogs that are replicated and on disk
- [move-latency](decisions/move-latency.md): Where the time of a rebalancing goes
- [move-size](decisions/move-size.md): Leaving old records on the source
- [bulk-transfer](decisions/bulk-transfer.md): The first design of copies
- [bulk-pacing](decisions/bulk-pacing.md): Copies that overlap their stages and yield to votes
- [planner](decisions/planner.md): When to move, and which buckets
- [planner-demand](decisions/planner-demand.md): Load reports that include refusals and reads
- [planner-steps](decisions/planner-steps.md): Inflow reports, an even division of hot buckets, and an account of owed work for slow shards
- [moves-under-overload](decisions/moves-under-overload.md): The phases of a move off a saturated shard, and a window that lost

### Storage and recovery

- [write-ahead-log](decisions/write-ahead-log.md): Cheap syncs on a shared disk
- [state-store](decisions/state-store.md): Ingested tables instead of RocksDB's memtable
- [disk-writes](decisions/disk-writes.md): Where the written bytes come from
- [disk-contention](decisions/disk-contention.md): Keeping log syncs fast beside flushes
- [large-state](decisions/large-state.md): The cost of ten times the state
- [sealed-records](decisions/sealed-records.md): Request records outside the state
- [state-sync](decisions/state-sync.md): A sync that converges under load
- [certified-checkpoints](decisions/certified-checkpoints.md): State roots that one peer can prove
- [archive](decisions/archive.md): History in object storage
- [restore](decisions/restore.md): The first restore, by a replay of entries
- [restore-by-execution](decisions/restore-by-execution.md): A restore that trusts only genesis
- [committee-records](decisions/committee-records.md): Why no proof of a drill or a lost fork verifies
- [second-archive](decisions/second-archive.md): Two stores, so that one bucket is not the only history
- [archiving-buckets-while-staged](decisions/archiving-buckets-while-staged.md): The archiver copies a large bucket while it is staged
- [log-size-limit](decisions/log-size-limit.md): Limiting the log by its real size
- [one-chain-per-shard](decisions/one-chain-per-shard.md): One chain per shard in a restore
- [recovery-point](decisions/recovery-point.md): A recovery point per shard
- [unserved-checkpoints](decisions/unserved-checkpoints.md): Leaving a checkpoint that no correct peer serves
- [consent-of-hosts](decisions/consent-of-hosts.md): When a host gives up its own blocks, and the signature round

### Reconfiguration

- [protocol-activation](decisions/protocol-activation.md): Changing the rules of a running network
- [proposals](decisions/proposals.md): Changing keys, parameters and addresses
- [handovers](decisions/handovers.md): Replacing the members of a committee
- [added-shards](decisions/added-shards.md): Changing the number of shards
- [client-credentials](decisions/client-credentials.md): Who may connect to validators
- [spare-faults](decisions/spare-faults.md): How many more members a committee can lose
- [unknown-peers](decisions/unknown-peers.md): Connections from unknown keys

### Transport

- [connection-management](decisions/connection-management.md): Who dials, and who is evicted
- [packet-loss](decisions/packet-loss.md): What real loss costs, and the first datagrams
- [datagram-streams](decisions/datagram-streams.md): Whole streams over UDP, with parity
- [quic-datagrams](decisions/quic-datagrams.md): The comparison with QUIC
- [transport-wake-ups](decisions/transport-wake-ups.md): Fewer wake-ups per message
- [long-delay-transport](decisions/long-delay-transport.md): Handshakes at round trips of minutes
- [partition-recovery](decisions/partition-recovery.md): Resuming soon after a partition heals
- [congestion](decisions/congestion.md): Retransmissions on full links

### Ledger operations

- [tour-operations](decisions/tour-operations.md): Holds, limits, presales, escrow and scanners
- [event-cancellation](decisions/event-cancellation.md): A cancellation that reaches every shard
- [carts](decisions/carts.md): All or nothing across shards
- [draw](decisions/draw.md): A queue in a verifiable random order
- [references](decisions/references.md): Naming a request, and applying it once for good
- [account-controls](decisions/account-controls.md): Chargebacks, freezes and closures
- [payout-identity](decisions/payout-identity.md): Paying each row of a file once
- [payout-second-reading](decisions/payout-second-reading.md): One rule for rows that can be read in two ways
- [split-amounts](decisions/split-amounts.md): The earlier rules for amounts that a comma has split
- [A cart's timeout during a move halted or forked restarted validators](bugs/cart-timeout-outside-snapshot.md)
- [Failing carts kept other accounts' tickets locked](bugs/failing-carts-locked-listed-tickets.md)

### Clients and SDKs

- [client-retries](decisions/client-retries.md): When to resend, and to whom
- [client-cost](decisions/client-cost.md): A client's CPU time per request
- [client-long-delay](decisions/client-long-delay.md): Calls at round trips of seconds
- [distant-clients](decisions/distant-clients.md): Watches and reads that outlive any delay
- [audit-cut](decisions/audit-cut.md): A consistent cut without a barrier
- [audit-from-segments](decisions/audit-from-segments.md): Verifying the value in flight
- [sdk-verification](decisions/sdk-verification.md): What an SDK trusts
- [sdk-codegen](decisions/sdk-codegen.md): One declaration of each layout
- [sdk-batching](decisions/sdk-batching.md): Concurrent submissions share HTTP calls
- [signers](decisions/signers.md): Keys in a key management service or a browser
- [proof-of-duplicate](decisions/proof-of-duplicate.md): A duplicate's entry names its claimant

### Gateway and index

- [gateway-latency](decisions/gateway-latency.md): What a gateway adds to a request
- [gateway-single-writes](decisions/gateway-single-writes.md): HTTP/2, and the CPU time of one call
- [gateway-limits](decisions/gateway-limits.md): Callers that send or read slowly
- [gateway-fairness](decisions/gateway-fairness.md): Bots and fans in one gateway
- [gateway-flow-control](decisions/gateway-flow-control.md): The gateway's windows, and stopped shards
- [availability](decisions/availability.md): Cached seat maps
- [indexer-storage](decisions/indexer-storage.md): Entries by account, without random writes
- [indexer-order](decisions/indexer-order.md): One causal order over all shards
- [indexer-chain](decisions/indexer-chain.md): An index belongs to one history
- [index-without-gaps](decisions/index-without-gaps.md): Answers that never change
- [books-for-years](decisions/books-for-years.md): All balances at a time, retention and partitions
- [statement-throughput](decisions/statement-throughput.md): Concurrent reads of SQLite
- [indexer-tls](decisions/indexer-tls.md): Verifying PostgreSQL's certificate as libpq does

### Testing and reviews

- [simulator](decisions/simulator.md): Reaching rare states
- [simulated-cost](decisions/simulated-cost.md): CPU time and memory in the simulator
- [colluding-adversaries](decisions/colluding-adversaries.md): Faulty validators that compose their own messages
- [history-checker](decisions/history-checker.md): A model that shares no code with execution
- [streaming-check](decisions/streaming-check.md): Checking a history in bounded memory
- [independent-check](decisions/independent-check.md): A second checker, written from the documents
- [independent-check-of-0-2](decisions/independent-check-of-0-2.md): Each promise of release 0.2.0, its check, and what that found
- [review-of-removed-tests](decisions/review-of-removed-tests.md): Which tests release 0.2.0 removed, and what replaces them
- [upgrade-tests](decisions/upgrade-tests.md): Disks and executables of earlier releases
- [concurrent-tests](decisions/concurrent-tests.md): Running the stages of CI at once
- [load-generator](decisions/load-generator.md): Measurements whose errors count against the system
- [review-of-protocol-5](decisions/review-of-protocol-5.md): Findings on reconfiguration and the marketplace
- [reports-without-a-fix](decisions/reports-without-a-fix.md): Weaknesses that were tried with real processes
- [unfinished-changes](decisions/unfinished-changes.md): Changes that are written but fail a test
- [release-0.2.0-upgrade](decisions/release-0.2.0-upgrade.md): An upgrade from the previous release under load, and the fixtures of 0.2.0
- [expected-failures](decisions/expected-failures.md): Open bugs as expected failures
- [restores-in-the-independent-check](decisions/restores-in-the-independent-check.md): Losing every disk under recorded load
- [review-of-weakened-tests](decisions/review-of-weakened-tests.md): The tests that were changed after failures
- [contradictions-in-the-manual](decisions/contradictions-in-the-manual.md): A verdict for each contradiction and narrowed promise

### Measurements

- [baseline](decisions/baseline.md): The first run of the whole on-sale
- [one-machine-on-sale](decisions/one-machine-on-sale.md): The on-sale at its full rate on one machine
- [one-committee-peak](decisions/one-committee-peak.md): The most that one committee settles
- [cpu-per-request](decisions/cpu-per-request.md): Where a validator's CPU time goes
- [protocol-4-cost](decisions/protocol-4-cost.md): What the fixes of protocol 4 cost
- [many-machines](decisions/many-machines.md): Runs on separate machines
- [earlier-measurements](decisions/earlier-measurements.md): The manual's figures before protocol 3
- [time-breakdown](decisions/time-breakdown.md): Where the time of a request goes on separate machines
- [protocol-3-scaling](decisions/protocol-3-scaling.md): The figures of protocol 3 on separate machines
- [catch-up-on-a-shared-machine](decisions/catch-up-on-a-shared-machine.md): Why returning validators slow the others
- [protocol-5-cost](decisions/protocol-5-cost.md): Protocol 5 against the previous release, and the goals that it misses
- [unannounced-sale](decisions/unannounced-sale.md): The collapse of an unannounced sale, before and after, and where its time goes
- [unannounced-sale-on-one-machine](decisions/unannounced-sale-on-one-machine.md): The new overload handling against 0.2.0, including the workloads that became worse
- [slow-disk-windows](decisions/slow-disk-windows.md): What is written in the on-sale's slowest windows

## Bugs

### Consensus, relay and transport

- [Queued calls timed out instead of being refused](bugs/backlog-sized-by-peak-rate.md)
- [The fetch of a batch ended before it had asked the author](bugs/batch-fetch-skips-author.md)
- [The window of batch requests followed the delays of peers that no longer reply](bugs/batch-window-kept-stale-delays.md)
- [Both relayers of a part were in one site](bugs/both-relayers-in-one-site.md)
- [Catching up needed twice the shard's bandwidth](bugs/catch-up-needed-twice-the-bandwidth.md)
- [A distant validator never catches up after a restart](bugs/distant-validator-lags.md)
- [A dry run of a running network had no end](bugs/dry-run-had-no-end.md)
- [A bundle from before a restore](bugs/earlier-generation-bundle.md)
- [A forged bundle chose the relayers](bugs/forged-bundle-chose-relayers.md)
- [The documents disagreed on the longest delay](bugs/handshake-bounds-delay.md)
- [The validity of an item depended on the known handovers](bugs/item-validity-depended-on-handovers.md)
- [A member that lags behind a handover needs the former member](bugs/lagging-member-needs-former-member.md)
- [A hot shard that did not recover from a pause](bugs/late-watches.md)
- [Lossy UDP kept traffic off a clean TCP connection](bugs/lossy-udp-avoids-tcp.md)
- [More than f suspects slowed every round](bugs/more-than-f-suspects.md)
- [A bundle that fits in no batch](bugs/oversized-bundle.md)
- [A validator forgot its own vote after a restart during a state sync](bugs/own-vote-forgotten-after-restart.md)
- [A paced queue stopped when it pruned a new class](bugs/paced-queue-pruning.md)
- [Padded approvals filled the governance](bugs/padded-approvals-filled-governance.md)
- [The limit on ranges had no name, and a resale cap could not change](bugs/range-limit-and-resale-cap.md)
- [A replay could build a certificate that no peer accepts](bugs/replay-builds-long-certificate.md)
- [A retired shard blocked restores and commands](bugs/retired-shard-blocked-operations.md)
- [The keys of a retired shard could still change the registry](bugs/retired-shard-changed-registry.md)
- [A service with an outdated genesis restarted for ever](bugs/service-restart-loop.md)
- [A faulty vertex shadowed the fetch of a correct batch](bugs/shadowed-batch-fetch.md)
- [One silent validator and a move left the archive unrestorable for minutes](bugs/silent-validator-delayed-staged-bucket.md)
- [Each unverified bundle made a validator read a channel's early window](bugs/unverified-bundle-read-early-window.md)
- [Leads about validators that were tried](bugs/validator-leads.md)
- [Wasteful connections displaced a busy sender of the same rank](bugs/wasteful-connections-share-rank.md)
- [The start of a flood inflated the base latency of its lane](bugs/flood-inflated-its-base-latency.md)
- [A lagging member counted retired keys toward f](bugs/lagging-member-trusted-retired-keys.md)
- [A validator that got no batch kept an idle shard ordering](bugs/lagging-validator-kept-idle-shard-busy.md)
- [A replayed bundle chose the relayers](bugs/replayed-bundle-chose-relayers.md)
- [2f+1 retired keys forge an offline proof](bugs/retired-keys-forge-offline-proofs.md)
- [Resident memory rose for minutes while validators withheld](bugs/resident-memory-rose-for-minutes.md)
- [After a switch to TCP, an outage of TCP alone stopped all transfers](bugs/tcp-outage-after-switch.md)

### Storage and state sync

- [One damaged block deleted the later ones](bugs/damaged-block-truncates-history.md)
- [The damaged files took the space that the recovery needed](bugs/damaged-copy-blocks-recovery.md)
- [A validator reported a lost quorum during a long download](bugs/download-reported-lost-quorum.md)
- [A failed sync of the MANIFEST erased the disk](bugs/failed-manifest-sync-erases-disk.md)
- [A failed stat erased the disk](bugs/failed-stat-erases-disk.md)
- [A validator that has flooded its peers downloads a snapshot slowly](bugs/flooder-downloads-slowly.md)
- [The archiver deleted its inputs behind a checkpoint that it had never read](bugs/inputs-deleted-behind-damaged-checkpoint.md)
- [The staged copies of an expired lease kept a shard paused](bugs/leased-copies-filled-disks.md)
- [One flipped bit in the MANIFEST made the start spin forever](bugs/manifest-record-type-hangs-start.md)
- [Requests for an offer cost more than their sender was charged](bugs/offer-exceeded-its-charge.md)
- [After repeated state syncs, a validator waited minutes before the next](bugs/repeated-syncs-doubled-stall-timeout.md)
- [A restart read the shard row thousands of times](bugs/restart-rereads-shard-row.md)
- [On a slow link, a state sync never finished while an archiver ran](bugs/slow-download-was-abandoned.md)
- [Spare files kept a small disk full](bugs/spare-files-keep-disk-full.md)
- [A state sync repeated for as long as buckets moved in](bugs/state-sync-repeated-during-moves.md)
- [Three silent members stopped a download for two minutes](bugs/silent-sources-raised-download-timeout.md)
- [A truncated MANIFEST caused a panic at every start](bugs/truncated-manifest-crash-loop.md)
- [A validator with a damaged or wrong checkpoint reported `intact`](bugs/damaged-checkpoint-reported-intact.md)
- [A validator with a damaged disk and little space never started](bugs/damaged-disk-ignored-checkpoint-offers.md)
- [A row above the frame limit stopped state sync](bugs/row-above-frame-limit.md)
- [One faulty validator stopped its shard with a checkpoint that only it could prove](bugs/sync-stuck-on-unproven-checkpoint.md)
- [One faulty validator filled the disks of all correct ones](bugs/uncommitted-batches-filled-disks.md)
- [The block cache hid a flipped bit from the scan of a checkpoint](bugs/block-cache-hid-damaged-checkpoint.md)
- [A member that joined a committee during a state sync executed its commits twice](bugs/term-started-during-state-sync.md)

### Time and clocks

- [A backdated id got the time of the last round before idleness](bugs/backdated-id-holds-time.md)
- [After a long stop, a capture blocked the payments ahead of it](bugs/capture-blocked-earlier-payments.md)
- [An old capture waits for a shard's first new request after a long stop](bugs/capture-waits-after-stop.md)
- [The guard against clock jumps was off after an hour of uptime](bugs/clock-guard-ended-after-an-hour.md)
- [Payouts and scan tokens ignored the ledger time of their account](bugs/commands-ignored-ledger-time.md)
- [A clock that had been set back stayed held after its correction](bugs/corrected-clock-stayed-held.md)
- [An ended hold came back after a long stop if one host had stopped earlier](bugs/ended-hold-after-staggered-stop.md)
- [An ended hold came back after a long stop under load](bugs/ended-hold-after-stop-under-load.md)
- [Reads showed holds that had ended](bugs/ended-hold-in-reads.md)
- [A hold that ended during a long stop stopped all payments of its shard](bugs/ended-hold-stopped-payments.md)
- [A hold that had ended during a long stop was captured](bugs/expired-hold-after-stop.md)
- [After a restart with fast clocks, reads omit a hold that has not ended](bugs/fast-clock-start-hides-hold.md)
- [The check of scans in transit rejected valid ones, and released expired ones too early](bugs/fast-clocks-rejected-valid-scan.md)
- [A request just after a handoff revived an ended hold](bugs/guard-ended-after-handoff.md)
- [A hold that ended after the guard had ended was shown and captured](bugs/guard-ended-before-hold.md)
- [Receipts that waited for a handoff used an ended hold after a long stop](bugs/handoff-brought-ended-hold.md)
- [Reordered payments stayed saved beside a hold that had ended during a stop](bugs/hold-guard-blocked-reordered-payments.md)
- [An account that had left a shard that was ahead could not pay through a new gateway while that shard was down](bugs/inherited-time-needed-stopped-shard.md)
- [An account that left a shard that was a day ahead could use no id](bugs/inherited-watermark.md)
- [Load control stopped while ledger time stood still](bugs/load-control-after-correction.md)
- [A purchase on the destination met a seat hold that had ended during a long stop](bugs/local-purchase-met-arriving-hold.md)
- [A move briefly removed the ledger lead of the buckets that stayed](bugs/move-removed-ledger-lead.md)
- [A move did not end while ledger time stood still](bugs/move-stalls-after-correction.md)
- [An operator's plan moved a bucket to a shard whose time was ahead](bugs/operator-moves-to-shard-ahead.md)
- [An outage of the source hid the destination's lead](bugs/outage-hid-destination-lead.md)
- [After a start with fast clocks, a parked purchase stopped the shard's ticket operations](bugs/parked-purchase-stopped-ticket-operations.md)
- [A new request got the time of a stall that its author had missed](bugs/payload-in-missed-stall.md)
- [A payment to a shard that was a day ahead had no outcome](bugs/payment-to-shard-ahead.md)
- [After a start with fast clocks during a move, reads omitted a new hold](bugs/pending-move-hid-new-hold.md)
- [The planner cycled among shards that were ahead](bugs/planner-cycled-among-shards-ahead.md)
- [The planner moved buckets to a shard whose time was ahead](bugs/planner-moves-to-shard-ahead.md)
- [A capture from a validator's log took a hold that had ended during a long stop](bugs/requeued-capture-took-ended-hold.md)
- [A resend of a settled payment never ended after the recipient's shard jumped a day ahead](bugs/resend-after-recipient-clock-jump.md)
- [A source that jumped after its cut never sealed the residue](bugs/residue-lost-after-clock-jump.md)
- [A residue was not sealed while ledger time stood still](bugs/residue-unsealed-after-correction.md)
- [A clock jump undid revocations](bugs/revocation-lost-after-clock-jump.md)
- [A scan in transit during a long stop redeemed a ticket with an expired token](bugs/scan-in-transit-used-expired-token.md)
- [A stale timestamp aborted moves between shards with equal clocks](bugs/stale-timestamp-aborted-moves.md)
- [`status` omitted a time that moved buckets had inherited](bugs/status-omits-inherited-lead.md)
- [Every tick was late after slow clocks were corrected](bugs/ticks-after-slow-clocks.md)
- [Work that was due waited for the clock to reach ledger time](bugs/ticks-ahead-of-clock.md)
- [The time check decoded a faulty author's whole window in one turn](bugs/time-check-blocks-turn.md)
- [A time parameter above its documented bound was accepted](bugs/time-parameter-bounds.md)
- [One validator could order an item against a hold that had ended during a long stop](bugs/voters-ignored-ended-holds.md)
- [A request id in the far future confirmed any clock jump](bugs/future-id-confirmed-clock-jump.md)
- [No record was sealed after fast clocks were corrected](bugs/records-unsealed-after-clock-correction.md)
- [The status blamed the clock of a withholding validator](bugs/withholder-reported-wrong-clock.md)

### Moves and the planner

- [A shard refused payments to a bucket after its congested move had ended](bugs/congestion-outlasted-move.md)
- [Forecasts exceeded the measured load of a quiet network](bugs/forecast-exceeds-measured-load.md)
- [An outage during a copy lengthened the grace period](bugs/grace-period-after-outage.md)
- [The grace period of every move was at most 5 s](bugs/grace-period-ignored-bucket-size.md)
- [Load reports filled the channel to a stopped shard 0](bugs/load-reports-fill-channel.md)
- [A move filled its destination's disks](bugs/move-fills-destination-disks.md)
- [Parked payments ignored the backlog limit](bugs/parked-receipts-unbounded.md)
- [The planner took the catch-up after an outage for heat](bugs/planner-takes-catch-up-for-heat.md)
- [A repeated `plan submit` succeeded before its bucket had arrived](bugs/repeated-plan-ignored-unfinished-move.md)
- [A repeated `plan spread` succeeded while its moves were copying](bugs/repeated-spread-ignored-copying-moves.md)
- [A revoked planner key still signed plans](bugs/revoked-planner-key.md)
- [A switched move to a stopped shard blocked `plan spread`](bugs/spread-blocked-by-stopped-shard.md)
- [`plan spread` moved nothing if an earlier move was aborted](bugs/spread-failed-after-earlier-abort.md)
- [A large `plan spread` was rejected beside one unrelated move](bugs/spread-oversized-beside-other-move.md)
- [`plan spread` waited for all of `--timeout` and then used an outdated view](bugs/spread-waited-for-whole-timeout.md)
- [A stalled move's backlog kept expired records](bugs/stalled-move-backlog.md)
- [A stalled move's deltas filled their channel without bound](bugs/stalled-move-deltas.md)
- [A clock jump deleted the volumes of buckets that had left](bugs/volumes-of-moved-buckets.md)
- [The planner moved buckets off slow shards, and too few off a hot one](bugs/planner-moves-off-slow-shards.md)
- [A saturated source needed 3 to 11 s to serve a few MiB](bugs/saturated-source-exported-slowly.md)
- [The planner moved a sale's buckets to a stopped shard](bugs/inflow-hid-stopped-shard.md)
- [The planner evened out a sale with the buckets of bots](bugs/planner-moved-buckets-of-bots.md)
- [The plan for a step gave the fee account's shard a full share](bugs/step-plan-ignored-its-fees.md)
- [An overload anywhere hid a small sale on all buckets of a shard](bugs/small-sale-hidden-by-overload.md)
- [The planner inferred a stopped shard from its load](bugs/stopped-shard-inferred-from-load.md)
- [An overloaded shard sent no load reports](bugs/backlog-dropped-load-reports.md)

### Restore

- [The archiver stored the fork of old disks](bugs/archiver-stores-rolled-back-fork.md)
- [A survivor that has lost certificates in a crash does not report its newest blocks](bugs/crashed-survivor-pauses-its-replay.md)
- [A restore ignored the blocks of a damaged data directory](bugs/damaged-survivor-blocks-discarded.md)
- [A restore discarded uncertified blocks without consent](bugs/damaged-uncertified-block-not-counted.md)
- [A draw after a restore](bugs/draw-after-restore.md)
- [A drill replaced production, and a revoked key signed the state](bugs/drill-replaced-production.md)
- [A restore without a block hid the blocks after its cut](bugs/early-start-hides-discarded-blocks.md)
- [An ended hold came back after a restore, or after a move and a long stop](bugs/ended-hold-after-restore.md)
- [A restore understated the discarded blocks of an archive of format 1](bugs/format-1-end-understated.md)
- [`mojave genesis` erased the restores](bugs/genesis-command-erases-restores.md)
- [A restore lost settled blocks although f+1 correct validators had survived](bugs/intact-survivors-omit-tentative-block.md)
- [A restore lost settled blocks if one of f+1 survivors was far behind](bugs/lagging-survivor-loses-blocks.md)
- [A network whose archiver started late could not be restored](bugs/late-archive-cannot-restore.md)
- [A move after a restore deadlocked the replay](bugs/move-after-restore-deadlocks-replay.md)
- [A restore did not say that it could not rule out a loss](bugs/partitioned-survivor-loses-blocks.md)
- [A generation that the previous release had restored could be repeated](bugs/previous-release-restore-repeats-generation.md)
- [A restore lost settled blocks if a survivor waited to roll back](bugs/refuted-survivor-loses-blocks.md)
- [Under protocol 3, a restore lost a settled transfer if a survivor had missed a move](bugs/released-protocol-lacked-prepare-phase.md)
- [A repair never asked a survivor behind four lost validators](bugs/repair-never-asked-later-survivors.md)
- [A repeated cancellation ended the replay of a restore](bugs/repeated-cancellation.md)
- [A repeated restore gave different ids if it had kept an uncertified block](bugs/repeated-restore-ids-differ.md)
- [A repeated restore ruled out a real loss](bugs/repeated-restore-ruled-out-loss.md)
- [A replay that stopped by a defect was taken for a consistent cut](bugs/replay-defect-taken-for-loss.md)
- [A restarted survivor could not hand over its newest blocks](bugs/restarted-survivor-loses-blocks.md)
- [A restore delivered all receipts in transit in one commit](bugs/restore-delivered-all-receipts-at-once.md)
- [A restore dropped the forecasts of announced sales](bugs/restore-dropped-forecasts.md)
- [A restore did not list the requests whose later hops it changed](bugs/restore-omits-changed-requests.md)
- [A restore failed where the data directory was a mount point](bugs/restore-onto-mount-point.md)
- [A restore lost the dependencies that passed through a retired shard](bugs/restore-skipped-retired-shard.md)
- [A restore ignored a data directory whose key file was missing](bugs/restore-skips-directory-without-key.md)
- [A restore skipped a directory that had started empty](bugs/restore-skips-empty-directory.md)
- [Hosts with one restore id had different states](bugs/restore-sources-diverge.md)
- [A restore test failed at every tenth minute of the clock](bugs/restore-test-crossed-snapshot-interval.md)
- [A restore took an older snapshot after a clock jump](bugs/restore-took-older-snapshot.md)
- [A restore trusted its plan's network, and waited for every member](bugs/restore-trusted-every-participant.md)
- [Proofs of the fork of old disks stayed valid](bugs/rolled-back-fork-proof-stays-valid.md)
- [A second restore repeated its generation](bugs/second-restore-repeats-generation.md)
- [Step 1 of a restore ended while the archiver still lacked blocks](bugs/slow-follower-gave-no-signal.md)
- [Step 1 of a restore ended while a survivor still caught up](bugs/slow-survivor-gave-no-signal.md)
- [A snapshot between two hosts' restores gave them different ids](bugs/snapshot-between-restores-changed-id.md)
- [A snapshot of the validators needed 2f+1 of them](bugs/snapshot-from-survivors-needed-quorum.md)
- [Step 1 of a restore waited for a block that no survivor had](bugs/step-1-waited-for-unavailable-block.md)
- [Survivors catch up too slowly for step 1 of a restore](bugs/survivors-fetch-from-lost-peers.md)
- [A restore lost a settled transfer if a survivor had started a state sync](bugs/syncing-survivor-lost-a-block.md)
- [Undoing a restore ended archiving](bugs/undo-after-archiver-start.md)
- [An unmounted archive read as the end of the ledger](bugs/unmounted-archive-ends-restore.md)
- [A drill could not run an indexer](bugs/drill-could-not-run-indexer.md)
- [An edited address invalidated an added shard](bugs/edited-address-invalidated-added-shard.md)
- [The replay of entries took operations that it does not know](bugs/entry-replay-took-new-operations.md)
- [A failed drill could not be repeated](bugs/failed-drill-could-not-be-repeated.md)
- [A former member's key made every restore fail on its host](bugs/former-member-blocked-restore.md)
- [A host installed any cut, also from a replaced operator key](bugs/host-trusted-the-cut.md)
- [A restore around a handover lost payments that f+1 intact disks had](bugs/plan-asked-one-committee.md)
- [A plan discarded known blocks without consent](bugs/plan-discarded-known-blocks-silently.md)
- [A restore failed under delay, and a repeated plan reported another one's outcome](bugs/plan-dropped-late-replies.md)
- [A plan's list omitted affected requests](bugs/plan-omitted-affected-requests.md)
- [The plan refused the manual's empty archive](bugs/plan-refused-the-manuals-empty-archive.md)
- [The plan took an unmounted archive for an empty one](bugs/plan-took-unmounted-archive-for-empty.md)
- [The proof of a lost payment verified after a gap](bugs/proof-before-a-gap-verified.md)
- [The daily rehearsal filled the validators' disk](bugs/rehearsal-used-disk-reserve.md)
- [A restore compared blocks by height](bugs/restore-compared-blocks-by-height.md)
- [A restore made the archive's damage permanent](bugs/restore-made-archive-damage-permanent.md)
- [A restore read segments that may be offline](bugs/restore-read-offline-segments.md)
- [A restore replayed retired shards, and trusted the shards of genesis.json](bugs/restore-replayed-retired-shards.md)
- [The daily rehearsal passed with a `genesis.json` from before a restore](bugs/snapshot-command-rehearsed-old-generation.md)
- [An undone restore left blocks without signatures in the archive](bugs/undone-restore-left-unsigned-segment.md)
- [A restore from which nothing had run limited the next one](bugs/unstarted-restore-limited-the-next.md)
- [A member that waited across a restore exited in a loop](bugs/waiting-member-exited-after-restore.md)
- [A plan does not ask a retired shard for blocks that the archive lacks](bugs/plan-skips-unarchived-retired-shard.md)
- [A host installed a cut below its own certified blocks](bugs/host-installed-an-older-cut.md)
- [A checkpoint kept the credit of a discarded chain](bugs/checkpoint-kept-credit-of-fork.md)
- [An adopted restore lacked the uncertified handover at its cut](bugs/adopted-restore-lacked-handover.md)
- [A start that failed deleted the restore nonce](bugs/failed-start-deleted-restore-nonce.md)
- [The first checkpoints after an activation restored nothing](bugs/first-checkpoints-formed-no-cut.md)
- [A host that had missed a restore refused the next one](bugs/host-refused-restore-after-missed-one.md)
- [A host executed any commit that the plan named](bugs/host-trusted-uncertified-commits.md)
- [Hosts waited for a suspended plan](bugs/hosts-waited-for-suspended-plan.md)
- [A lost record of a restore hid every later payment](bugs/lost-restore-record-hid-generation.md)
- [A plan hung on a host of release 0.2.0](bugs/plan-hung-on-host-of-earlier-release.md)
- [A rehearsal failed while a segment preceded its commits](bugs/rehearsal-failed-before-late-commits.md)
- [A repeated plan needed a consent that the first had not](bugs/repeated-plan-lost-verified-cause.md)
- [Does a restore's duration grow with age?](bugs/restore-time-grew-with-volumes.md)

### Archive

- [The archiver skipped blocks that validators had, and never fetched them](bugs/archiver-did-not-retry-skipped-blocks.md)
- [The archiver dropped its newest blocks at an orderly stop](bugs/archiver-dropped-blocks-at-stop.md)
- [Without a quorum, the archiver never passed a gap](bugs/archiver-stalled-at-gap-without-quorum.md)
- [Blocks had no keeper with `--archive-certificates-only`](bugs/certificates-only-keepers.md)
- [Validators listed the archive for each new block](bugs/certificates-only-lists-archive.md)
- [A failed snapshot left its disk full](bugs/failed-snapshot-leaves-disk-full.md)
- [One failed upload made the archiver drop the last copy of settled blocks](bugs/failed-upload-dropped-blocks.md)
- [The first snapshot of a late archive had the state of genesis](bugs/first-snapshot-was-empty.md)
- [`mojave_intact` was 1 on a disk that lacked the last copies of blocks](bugs/intact-ignores-lost-segment.md)
- [`mojave_intact` ignored unarchived blocks](bugs/intact-ignores-unarchived-blocks.md)
- [A lost segment raised no alert](bugs/lost-segment-raises-no-alert.md)
- [Packaged validators had the archiver's write access](bugs/packaged-host-could-write-archive.md)
- [A renewed credential could not continue the snapshots](bugs/renewed-credential-ended-snapshots.md)
- [A restarted archiver did not retry a gap that it had skipped](bugs/restarted-archiver-does-not-retry-gap.md)
- [Over a slow link, the archiver filled no gap](bugs/slow-link-left-gap-unfilled.md)
- [`MojaveSnapshotOverdue` was silent while the block after the snapshot was lost](bugs/snapshot-alert-ended-at-gap.md)
- [`MojaveSnapshotOverdue` was silent while no snapshot existed](bugs/snapshot-alert-ended-without-snapshot.md)
- [A new snapshot could be behind an older one](bugs/snapshot-behind-an-older-one.md)
- [A restore discarded intact uncertified blocks that followed its snapshot](bugs/snapshot-did-not-link-uncertified-blocks.md)
- [A snapshot ignored the lost end of a shard](bugs/snapshot-ignores-missing-tail.md)
- [A snapshot with a lost part counted as a backup](bugs/snapshot-parts-were-not-checked.md)
- [A restore skipped a snapshot after three 503 answers](bugs/snapshot-skipped-after-store-error.md)
- [After an outage of the store, a gap was retried too late](bugs/store-outage-delayed-gap-repair.md)
- [Unreadable segments were omitted from listings](bugs/unreadable-segments-omitted.md)
- [A restore discarded the blocks of an unusable snapshot without consent](bugs/unusable-snapshot-hid-lost-blocks.md)
- [The copy of a volume delayed uncertified blocks](bugs/volume-copy-delayed-uncertified-blocks.md)
- [After an outage of a minute, the archiver stored no commit again](bugs/archiver-outage-stopped-commits.md)
- [The archiver stored a fork's inputs, and later deleted the real ones](bugs/archiver-stored-inputs-of-fork.md)
- [One of two stores that was down stopped the backup in both](bugs/failed-store-stopped-both.md)
- [Limiting a former operator key made archived blocks unreadable](bugs/limited-operator-key-hid-blocks.md)
- [A store that lost objects got its blocks back, but not its inputs](bugs/lost-inputs-were-not-replaced.md)
- [Moves stopped the backup of all shards](bugs/moves-stopped-the-backup.md)
- [The backup could stop while every check passed](bugs/nothing-measured-the-recovery-point.md)
- [The recovery point ignored volumes that an emptied store had lost](bugs/recovery-point-preceded-volumes.md)
- [An archiver took another's deletion of old inputs for damage](bugs/second-archiver-reported-damage.md)
- [A shard was shown as retired before it was archived](bugs/shard-was-retired-before-it-was-archived.md)
- [Silent validators at consecutive indexes stopped the archiving of commits](bugs/silent-validators-stopped-commits.md)
- [A stopped archiver exited with 0 before its commits were stored](bugs/stopped-archiver-dropped-commits.md)
- [`archive verify` always failed at a one-way delay of 2 s](bugs/verify-failed-under-delay.md)
- [A drill confused three readers of the archive](bugs/drill-confused-readers-of-archive.md)
- [One of two stores that hung paused the backup, and its return did so again](bugs/hung-store-paused-backup.md)
- [A lost tree of headers made earlier proofs fail for good](bugs/lost-header-tree-was-not-rebuilt.md)
- [The recovery point counted a checkpoint that no restore could use](bugs/recovery-point-counted-dependent-checkpoint.md)
- [A gap that was repaired late voided all earlier proofs](bugs/repaired-gap-voided-earlier-proofs.md)
- [A restarted archiver reported no recovery point](bugs/restarted-archiver-reported-no-recovery-point.md)
- [The manual understated the cost of S3 requests](bugs/archive-cost-understated.md)
- [A checkpoint preceded its blocks, and a restore kept the gap](bugs/checkpoint-preceded-its-blocks.md)

### Ledger operations

- [An escrow prevented a closure, or was stranded by it](bugs/escrow-prevented-closure.md)
- [A fully refunded escrow was charged a fee](bugs/fee-on-refunded-escrow.md)
- [A payer voided a hold by freezing itself](bugs/freeze-voided-hold.md)
- [Rejected orders kept their exemption from the order rate and the windows](bugs/rejected-orders-kept-their-exemption.md)
- [The replay of a cart's rejection lacked its leg](bugs/replayed-cart-rejection-lacked-its-leg.md)
- [A shard retired with the timeout of a cart](bugs/retirement-dropped-cart-timeout.md)
- [A restored price left its ranges split](bugs/seat-ranges-never-merged.md)
- [Another operation's claim confirmed a duplicate](bugs/duplicate-confirmed-by-other-operation.md)
- [A corrected cart overtook the return of its own seats](bugs/cart-retry-overtook-return.md)
- [A postponed sale opened without its order rate](bugs/postponed-sale-lost-its-rate.md)
- [A blocked channel refused resends](bugs/blocked-channel-refused-resends.md)
- [A cart was not timed out while its buyer's former shard was down](bugs/cart-timeout-needed-former-shard.md)
- [A resent partial debit lacked the amount taken](bugs/resent-debit-lacked-its-amount.md)
- [The automatic order rate never started on a slow shard](bugs/slow-shard-got-no-order-rate.md)
- [One account could use up another's quota of gifted tickets](bugs/spammer-used-up-gift-quota.md)
- [Timed-out carts used up `max_holds_per_account` for good](bugs/timed-out-carts-used-up-holds.md)
- [The row of an account's extra gifts had no bound](bugs/extra-gift-senders-unbounded.md)

### Refunds

- [Concurrent runs of `refund-event` repeated recalls](bugs/concurrent-refunds-repeated-recalls.md)
- [Concurrent runs of `refund-event` paid premiums from other holders' face prices](bugs/concurrent-refunds-spent-face-prices.md)
- [The ticket of a failed refund claim counted as refunded](bugs/failed-claim-counted-as-refunded.md)
- [The check of funds for premiums used holdings that a gap had changed](bugs/gap-misled-check-of-funds.md)
- [An event from before a gap blocked all later premiums of its issuer](bugs/gap-withheld-funded-premiums.md)
- [A move of the issuer caused a false shortfall](bugs/move-caused-false-shortfall.md)
- [Premiums used the refunds of another cancelled event](bugs/premiums-used-refunds-of-other-event.md)
- [A cheaper recall in transit counted as a full refund](bugs/recall-in-transit-counted-as-full-refund.md)
- [`refund-event` paid outdated resale prices](bugs/refund-from-stale-index.md)
- [`refund-event` accepted a gap before a second range of seats](bugs/refund-missed-gap-before-second-range.md)
- [`refund-event` accepted a gap of a shard whose clock was behind](bugs/refund-missed-gap-under-clock-skew.md)
- [`refund-event` paid an earlier resale price after a gap](bugs/refund-paid-reordered-resale.md)
- [`refund-event` repeated recalls that were in transit](bugs/refund-repeated-recall-in-transit.md)
- [`refund-event` reported a false shortfall](bugs/refund-reported-false-shortfall.md)
- [A purchase from oneself set the refund](bugs/refund-set-by-own-purchase.md)
- [A skipped delivery hid a ticket's holder and face price](bugs/skipped-delivery-hides-face-price.md)
- [With a gap and a stopped shard, `refund-event` refunded nobody for four timeouts](bugs/stopped-shard-delayed-refund.md)
- [A stopped shard without the issuer or a holder blocked `refund-event`](bugs/unrelated-shard-blocks-refund.md)
- [A closed issuer's escrow waited for up to 1,000 days](bugs/closed-issuers-escrow-was-stuck.md)

### Payout files and commands

- [Commands aborted if standard output could not be written](bugs/abort-on-unwritable-output.md)
- [A name in the balances of `replay` could start a formula after a semicolon](bugs/formula-after-semicolon.md)
- [`ticket buy --held --count` paid for other seats](bugs/held-option-ignored.md)
- [A batch named with 32 hexadecimal digits could not be continued](bugs/hexadecimal-batch-name.md)
- [An invalid row above the header was left out](bugs/invalid-row-above-header.md)
- [The import of a journal read its expired records one at a time](bugs/journal-import-read-serially.md)
- [Rows that were misaligned with the header paid another cell](bugs/misaligned-payout-rows.md)
- [Eight commands refused `--json`](bugs/operator-commands-refuse-json.md)
- [A payout's check of funds counted held money](bugs/payout-check-counted-held-money.md)
- [A return let a payout row be paid twice](bugs/payout-checksum-recurred.md)
- [A payout of protocol 3 that had returned was reported as paid](bugs/protocol-3-return-reported-as-paid.md)
- [A batch that was once reordered was refused after a return](bugs/reordered-batch-refused-after-return.md)
- [A returned payout stayed paid](bugs/returned-payout-stayed-paid.md)
- [A rounded or zero-padded amount was paid](bugs/rounded-scientific-amount.md)
- [A comma in an earlier column shifted the amount](bugs/split-value-before-amount.md)
- [A point for thousands was read as a decimal mark](bugs/thousands-point.md)
- [The rest of an unfinished journal import was paid twice](bugs/unfinished-journal-import.md)
- [The statement check of an unmarked import paid rows twice](bugs/unmarked-import-paid-rows-twice.md)
- [Rows of a journal that the release with protocol 3 had imported were paid twice](bugs/unmarked-journal-import.md)
- [Unresolved rows of an old journal were paid twice](bugs/unresolved-journal-rows-paid-twice.md)
- [A claim in transit was reported as a payment](bugs/claim-in-transit-reported-as-paid.md)
- [A payout paid a quantity or a house number](bugs/payout-paid-a-quantity.md)
- [Commands with the first genesis.json failed after reconfigurations](bugs/commands-with-first-genesis.md)
- [A payout read `CN¥.50` as 50](bugs/currency-point-multiplied-amount.md)
- [Two spellings of a site hid a warning](bugs/site-spelling-hid-warning.md)
- [A command gave up on the ledger time of a slow shard](bugs/command-gave-up-on-ledger-time.md)

### Audit

- [`audit --accounts` can fail during continuous moves](bugs/account-audit-fails-during-moves.md)
- [The audit of a rolled-back shard printed no report, and blamed a move](bugs/audit-blamed-move-for-rollback.md)
- [The audit found no cut during a sale with a fee](bugs/audit-during-a-sale.md)
- [The audit said NOT BALANCED during two kinds of healthy stall](bugs/audit-failed-healthy-stall.md)
- [The audit listed a settled payment as in flight](bugs/audit-lists-settled-payment.md)
- [The audit failed on old value in flight, and on refunds of 0](bugs/audit-of-old-value-in-flight.md)
- [`audit --accounts` failed with "no longer have the state at height"](bugs/audit-outlasts-its-height.md)
- [The audit found no cut while moves overlapped](bugs/audit-overlapping-moves.md)
- [The audit passed a ledger with created money](bugs/audit-passed-created-money.md)
- [The audit passed a ledger with a lost receipt](bugs/audit-passed-lost-receipt.md)
- [The audit reported a moving bucket as value on a stalled channel](bugs/audit-reported-false-stall.md)
- [The audit gave no verdict while a handoff was on a stalled channel](bugs/audit-stalled-handoff.md)
- [The audit failed when the clocks of two shards differed](bugs/audit-with-clock-skew.md)

### Clients

- [The available balance mixed two heights](bugs/available-balance-of-two-heights.md)
- [Much of a batch failed if its sender had left a shard that refuses the credential](bugs/batch-fails-at-refusing-former-owner.md)
- [Cancelled calls stayed in a client's send queue](bugs/cancelled-calls-stay-queued.md)
- [A first submission waited without end for a pruned outcome](bugs/first-submission-awaited-pruned-outcome.md)
- [Four reads had fixed timeouts, which a long round trip always exceeded](bugs/fixed-read-timeouts.md)
- [An operation of an inactive protocol timed out without end](bugs/inactive-operation-timeout.md)
- [A look-up that needed a stopped shard blocked unrelated reads](bugs/look-up-blocks-reads.md)
- [A new payment ended as `outcome_unknown` while its sender's shard was paused](bugs/paused-sender-got-outcome-unknown.md)
- [A read stayed on a stopped former owner](bugs/read-kept-outdated-hint.md)
- [A read of a moved account waited for its stopped first shard](bugs/read-waits-for-former-owner.md)
- [A former owner that refused the credential made a moved account unreadable](bugs/refusing-former-owner.md)
- [A shard with an outdated ownership map made a moved account unreachable](bugs/route-refresh-ended-at-outdated-shard.md)
- [A read of a moved account timed out while two shards were silent](bugs/route-refresh-waited-for-silent-shard.md)
- [`status` beside one host reported healthy shards as without a quorum](bugs/status-beside-one-host.md)
- [`status` reported a healthy distant shard as silent](bugs/status-missed-distant-shard.md)
- [Tentative replies of discarded blocks](bugs/tentative-replies-of-discarded-blocks.md)
- [A write of a moved account waited for its silent first shard](bugs/write-waited-for-silent-first-shard.md)
- [A client's backlog drained at a capacity from before a move](bugs/backlog-drained-at-stale-capacity.md)
- [Checkouts lost their holds in an unannounced sale](bugs/releases-waited-behind-holds.md)
- [One validator of an older release made a command confirm an unapplied duplicate](bugs/duplicate-confirmed-with-one-old-validator.md)

### Gateway and dashboard

- [A cross-site GET is not refused without TLS](bugs/cross-site-request-without-tls.md)
- [The dashboard did not load behind a proxy that drops the port from `Host`](bugs/dashboard-refused-behind-proxy.md)
- [Waiting calls took all connections of a gateway](bugs/gateway-blocked-by-waiting-calls.md)
- [Batches for a stopped shard held all of a gateway's body bytes](bugs/gateway-bodies-held-by-stopped-shard.md)
- [Writes for a stopped shard filled a gateway's clients](bugs/gateway-clients-filled-by-stopped-shard.md)
- [One caller's invalid signatures delayed other callers](bugs/gateway-forwards-invalid-signatures.md)
- [Payments to a stopped shard timed out in a gateway instead of being saved](bugs/gateway-holds-payments-to-stopped-shard.md)
- [A gateway mixed a deleted SQLite index with its replacement](bugs/gateway-kept-replaced-index.md)
- [A gateway did not start while its index database was down](bugs/gateway-needed-database-to-start.md)
- [A gateway was ready with the manifest of another restore](bugs/gateway-ready-with-another-manifest.md)
- [A gateway that started without shard 0 had one window for all shards](bugs/gateway-started-without-shard-0.md)
- [Verifying a bot's refused requests starved a gateway](bugs/gateway-verifies-refused-requests.md)
- [Saved requests on a stalled route held a gateway's window](bugs/gateway-window-held-by-stalled-route.md)
- [A hot seller's orders took all slots of a gateway's route](bugs/hot-seller-filled-gateway-route.md)
- [Beside a hot seller, a gateway refused returning fans of other sellers](bugs/hot-seller-filled-gateway-window.md)
- [A valid batch of the largest requests got 413](bugs/largest-requests-not-batched.md)
- [A long poll returned an outdated empty page while the database hung](bugs/long-poll-returned-outdated-page.md)
- [Idle long polls made a gateway's history unavailable](bugs/long-polls-blocked-history.md)
- [The dashboard reported missing money after a restore](bugs/overview-added-two-generations.md)
- [One caller's pages of tickets made a gateway's other reads time out](bugs/page-reads-blocked-other-callers.md)
- [Parked payments held a gateway's window](bugs/parked-payments-hold-gateway-window.md)
- [Under load, a gateway reported a refused credential as a timeout](bugs/refused-credential-times-out-under-load.md)
- [One shard that refused the credential made a gateway unready](bugs/refusing-shard-failed-all-calls.md)
- [A hot seller's seat holds blocked the channel to its shard](bugs/seat-holds-bypassed-hot-seller-limit.md)
- [A blocked read of the TLS key kept revoked tokens valid](bugs/blocked-tls-read-kept-tokens.md)
- [Unsent HTTP/2 responses without a body had no limit](bugs/http2-responses-without-lease.md)
- [A gateway listed a handover without the shard that its committee had added](bugs/handover-listed-before-added-shard.md)
- [A cached seat map was older than it said](bugs/cached-seat-map-age.md)
- [A cart blamed a running shard](bugs/cart-blamed-running-shard.md)
- [An overload through gateways sustained itself](bugs/gateway-overload-sustained-itself.md)
- [The dashboard showed wrong states](bugs/dashboard-showed-wrong-states.md)
- [A claim whose record had expired was confirmed while it was in transit](bugs/expired-claim-confirmed-in-transit.md)
- [A gateway refused connections or exited when a shard was added](bugs/gateway-restarted-for-added-shard.md)
- [A dishonest gateway could swap the two results of a duplicate](bugs/gateway-swaps-results-of-duplicate.md)
- [HTTP/2 connections kept the memory of their largest burst](bugs/http2-stream-tables-unbounded.md)
- [A gateway replaced its valid certificate with an expired one](bugs/renewal-adopted-expired-certificate.md)
- [Seat streams took all of a browser's connections](bugs/seat-streams-took-browser-connections.md)
- [A stopping gateway left new connections waiting, and reset them](bugs/stopping-gateway-accepted-connections.md)

### Index

- [Two moves through a gap reordered an account's entries](bugs/activation-overtook-block-across-gap.md)
- [Blocks after a gap overtook older blocks of another shard](bugs/block-after-gap-overtook-older-blocks.md)
- [A cancelled event kept its listings](bugs/cancelled-event-kept-listings.md)
- [A SQLite index with a new inode lost its own log](bugs/copied-index-lost-its-log.md)
- [A restart after a skipped gap ended in a false `broken chain`](bugs/false-broken-chain-after-gap.md)
- [A gap that ended at a restore's cut caused a false `broken_chain`](bugs/false-broken-chain-at-restore-cut.md)
- [After a gap, holdings, listings and past balances were wrong](bugs/gap-changed-holdings-and-balances.md)
- [`lag_ms` was 0 while the index lacked a block](bugs/index-lag-below-true-age.md)
- [The indexer exited with 1 on a full disk](bugs/indexer-exit-code-on-full-disk.md)
- [An indexer with `--skip-gaps` waited forever for a skipped hop](bugs/indexer-waited-for-skipped-hop.md)
- [An index that ended at a kept block answered `broken_chain`](bugs/kept-uncertified-block-broke-index.md)
- [After a gap, each page of listings read all entries of its event](bugs/listings-scanned-event-after-gap.md)
- [With a locked database, reads got `timeout` instead of `unavailable`](bugs/locked-database-answered-timeout.md)
- [An upgraded index kept the price of a purchase from oneself](bugs/old-index-kept-self-purchase.md)
- [An open SQL transaction delayed an indexer's start and prevented its checkpoint](bugs/open-query-prevented-start-checkpoint.md)
- [A gateway corrupted a SQLite index that was restored in place](bugs/overwritten-index-gets-old-pages.md)
- [A past balance was refused while the index was within its allowed lag](bugs/past-balance-refused-within-allowed-lag.md)
- [A paused indexer ran on without its PostgreSQL lock](bugs/paused-indexer-loses-lock.md)
- [Period statements on an older index made all history `unavailable`](bugs/period-scan-blocks-history.md)
- [A period statement took 62 round trips per page](bugs/period-statement-round-trips.md)
- [A cancellation under protocol 1 hid listings that the ledger still sold](bugs/protocol-1-cancellation-hid-listings.md)
- [A read-only backup left `DATABASE-files` read-only](bugs/read-only-backup-blocks-indexer.md)
- [A backup of a SQLite index was rolled forward into discarded blocks](bugs/renamed-backup-got-later-log.md)
- [A SQLite index that replaced another was corrupted](bugs/replaced-index-gets-old-log.md)
- [Sale amounts were blank for a role with the documented grants](bugs/sale-amounts-hidden-by-grants.md)
- [A second indexer stopped the first](bugs/second-indexer-stopped-first.md)
- [One silent validator cut the indexer to a tenth of its rate](bugs/silent-validator-slowed-indexer.md)
- [After a gap, the indexer released a hop before its emitting entry](bugs/skipped-hop-released-out-of-order.md)
- [An indexer with a backlog exited again and again on a slow link](bugs/slow-copy-exceeded-timeout.md)
- [A slow link to one shard made the statements of other shards time out](bugs/slow-shard-delayed-other-statements.md)
- [A question mark in a URL parameter disabled `sslmode`](bugs/sslmode-before-question-mark.md)
- [`statement` ignored `--json`, and `replay` refused it](bugs/statement-ignores-json.md)
- [Adjacent statement periods lost entries after a move](bugs/statement-periods-after-move.md)
- [A stopped shard caused a second gap in another shard](bugs/stopped-shard-caused-second-gap.md)
- [A ticket's history listed a rejected recall as `saved`](bugs/ticket-history-had-rejected-recall.md)
- [A ticket's history listed rejected transfers and listings](bugs/ticket-history-had-rejections.md)
- [A gateway that could not read its database raised no alert](bugs/unreadable-index-raises-no-alert.md)
- [An upgrade can make the listings of an event from after a gap unavailable](bugs/upgrade-refuses-event-after-gap.md)
- [A restored index served missing rows as an answer](bugs/balances-outlived-index-restore.md)
- [The ends of statements were not what their callers meant](bugs/statement-ends.md)
- [A retired shard's tip marked the index as broken](bugs/retired-tip-broke-the-chain.md)
- [An event's feed omitted hops of carts](bugs/event-feed-omitted-cart-hops.md)
- [A due partition stopped the indexer, or escaped a publication](bugs/partition-stopped-indexer.md)
- [A snapshot of the balances stopped the indexer on a slow link](bugs/snapshot-read-exceeded-timeout.md)
- [SQLite's log grew under reads, and a moved index broke its restore](bugs/sqlite-log-and-orphaned-files.md)
- [An added shard took the index's watermark back to a retirement](bugs/added-shard-took-retired-shards-time.md)
- [`pg_restore` ended a running indexer](bugs/pg-restore-ended-running-indexer.md)

### SDKs

- [The guide's programs failed when shards' clocks differed](bugs/guide-assumed-equal-clocks.md)
- [The SDKs accepted a new outcome from a retired shard](bugs/sdk-accepted-outcome-of-retired-shard.md)
- [An SDK that pinned the network id accepted discarded proofs](bugs/sdk-accepts-discarded-proof.md)
- [`close` left concurrent Python calls blocked](bugs/sdk-close-strands-calls.md)
- [The SDKs did not retry an unreachable gateway when they connected](bugs/sdk-connect-did-not-retry.md)
- [A TypeScript job exited with 0, without an outcome or an error](bugs/sdk-connect-never-settles.md)
- [A Python error showed a forward proxy's password](bugs/sdk-error-shows-proxy-password.md)
- [Python worker threads failed once the main thread had returned](bugs/sdk-fails-after-main-thread.md)
- [A forked Python process hung](bugs/sdk-forked-child-hangs.md)
- [TypeScript calls never returned behind a compressing proxy](bugs/sdk-hangs-behind-gzip.md)
- [One interrupt blocked every later Python `submit`](bugs/sdk-interrupt-stops-batcher.md)
- [A list reported its end after an error](bugs/sdk-list-ends-after-error.md)
- [Reads of a stopped shard stalled all calls of a Python ledger](bugs/sdk-pool-blocked-by-one-shard.md)
- [An `AsyncLedger` failed on a second event loop](bugs/sdk-second-event-loop.md)
- [Threads that shared a Python list iterator saw a false end](bugs/sdk-shared-iterator-ends-early.md)
- [The SDKs kept outdated ledger times](bugs/sdk-stale-ledger-leads.md)
- [TypeScript did not recognize a stream with a charset](bugs/sdk-stream-with-charset.md)
- [Resends for a stopped shard took a Python ledger's connections](bugs/sdk-submissions-blocked-by-resends.md)
- [The SDKs took a cart's leg for an allocation](bugs/sdk-took-cart-leg-for-allocation.md)
- [A device with a wrong clock could not buy or enter](bugs/device-clock-broke-ids-and-tokens.md)
- [An SDK kept its clock offset after the device's clock was corrected](bugs/clock-offset-outlived-correction.md)
- [A gateway alone could backdate an SDK's request ids](bugs/gateway-backdated-request-ids.md)
- [A request in a `memoryview` never got a final error](bugs/memoryview-request-never-final.md)
- [The SDKs accepted a shard whose addition was abandoned](bugs/sdk-accepted-abandoned-addition.md)
- [An SDK could not verify a retired shard's proof after a restore](bugs/retired-shard-had-no-header-paths.md)

### Deployment and upgrades

- [An activation ignored a validator that had just been downgraded](bugs/activation-ignored-fresh-downgrade.md)
- [A ceremony's error named no member](bugs/ceremony-threshold-error.md)
- [A validator that was cut off stayed ready](bugs/cut-off-validator-stays-ready.md)
- [A real network accepted keys that derive from its name](bugs/derived-keys-on-real-network.md)
- [A committee that had diverged into two halves stayed ready](bugs/diverged-committee-stays-ready.md)
- [False version signals of successive faulty validators halted a shard](bugs/false-version-signals-accumulated.md)
- [The packaged manual linked files that the package lacked](bugs/packaged-manual-had-broken-links.md)
- [A process that kept restarting fired no alert](bugs/restart-loop-fires-no-alert.md)
- [The upgrade's check could not tell two releases apart](bugs/upgrade-check-compared-equal-releases.md)
- [A retired shard kept three rights](bugs/retired-shard-kept-rights.md)
- [A waiting new member kept the coin share of an abandoned plan](bugs/waiting-member-kept-old-coin-share.md)
- [Only 55 shards could be added](bugs/added-shards-limited-by-segment.md)
- [Services exited for conditions that pass](bugs/services-exited-for-passing-conditions.md)

### Tests

- [Attestations of replaced members counted after a handover](bugs/attestations-survived-handover.md)
- [Faulty validators used up a simulation's events among themselves](bugs/coalition-used-event-budget.md)
- [The invariant on fetches confused two vertices of one author](bugs/fetch-invariant-equivocation.md)
- [The test of a recall that is not indexed failed now and then](bugs/recall-test-needed-current-index.md)
- [A test of repairs expected all blocks in one read](bugs/repair-test-expected-one-read.md)
- [Some tests checked less than the documents said](bugs/tests-checked-less-than-documented.md)
- [The invariant on ledger time took a repeated proposal for the first](bugs/time-invariant-missed-first-proposal.md)
- [The test of the alert on slow commits failed on a busy machine](bugs/slow-links-test-had-no-margin.md)
- [The test of the index's retention timed out on the shared network's history](bugs/retention-test-pruned-shared-history.md)
- [The peers of a split check raced on the report's path](bugs/check-peers-raced-on-report-path.md)
- [The dashboard's test lost its hover](bugs/dashboard-test-lost-its-hover.md)
- [The observers of a benchmark stopped before its generators](bugs/observers-stopped-before-generators.md)
- [The benchmark's generator refused the proofs of an added shard](bugs/generator-missed-added-shard.md)
- [The simulator's restore failed during the addition of a shard](bugs/simulated-restore-lacked-added-shard.md)
- [A test of the TypeScript SDK counted a resent call](bugs/mock-gateway-closed-idle-connection.md)
