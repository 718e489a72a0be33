# A second restore repeated its generation

**Found by** the tester of admitted bugs. A restored network ran without an archiver, was lost, and was restored again. Both restores were generation 1.
Proofs of the lost fork verified, its data directories started, and one returning host turned 1,000 into 1,500 or halted correct validators.

**Cause.** A restore without archived blocks was taken for an unfinished one.

**Options.** A restore is a function of genesis and the archive. With an old genesis, no disks and an unchanged archive, the second one has the inputs
of the first. So something must change the archive, or the operator must add an input.

| Option | Verdict |
|---|---|
| A random id, which the first host draws | Hosts could no longer restore independently, and an operator can reuse it. |
| `mojave restore` writes to the archive | It needs write access, and cannot tell the second host of one restore from the first host of the next. |
| The archiver records the number at its start | Hosts may run without it. And a restore that is repeated after that start would get another number. |
| **Validators wait for a start record** | The number is used up exactly when something may be signed under it. |

**Fix.** A validator with restored state and no block of its generation drops all messages to and from validators until the archive has
`started-<generation>`. It writes that object itself if it may, and otherwise tells the archiver, which writes it and confirms. A restore takes the first number
without a record, and gives each number that it skips its own cut. A certificate at or below the cut that starts its generation is invalid, so a skipped generation has no valid block.
The record is unsigned, because a false one only skips a number.

Validators of a restore by the release with protocol 3 did not wait, so such a restore always counts as started. Its lack of `shard_times_ms` marks it, and its generation id is unchanged.

**Cost.** The first start after a restore needs a store that accepts a write, and the archiver unless validators may write. If a restored host starts
before the others are restored, the restore must be run again on all.

**Open.** A restore from a copy of the archive that predates the record, with the old genesis and no disks, repeats the generation. Its inputs equal those of another host of the first restore,
which must get the same result, so no fix is possible while hosts restore independently. `generation_is_not_repeated_with_an_archive_that_lacks_its_start_record` is expected to fail.

**Tests.** `generation_without_an_archived_block_is_not_repeated` and
`validators_that_cannot_write_to_the_archive_certify_only_after_the_archiver_has_recorded_their_start` in
`crates/cli/tests/cli/deployment/archive/restores/generations.rs`. `crates/cli/tests/cli/format/restored_network.rs` opens a network that the executable of `b705c03`
has restored, and restores it before and after the activation of protocol 4. With that executable itself, the same also passed after a rolling upgrade, after a
restore that only upgraded hosts started, and after one whose blocks were never archived.

Superseded by [committee records](../decisions/committee-records.md).
