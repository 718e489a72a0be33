# After an outage of a minute, the archiver stored no commit again

A tester of the backup, a model, stopped the archiver for 60 s under load. Afterwards it stored blocks but no commit, while `/ready` and `archive verify` passed.
A restore from the archive lost 171,300 of 315,900 settled payments. A first archiver on a running network did the same.

Validators list the digests of their last 16,384 commits, but their logs release the contents after about 40 s. The archiver took f+1 digests as a sign of progress, so it never continued from a checkpoint.

Only contents now count as progress. The archiver asks each member that lists the next digest for its contents. Once f+1 members lack them, and nothing has arrived for 5 s, it continues from a checkpoint.
Validators still list digests without contents, since those let one member with a longer log serve the commit.

`archiver_continues_from_a_checkpoint_if_validators_list_digests_without_contents` in `crates/archive/tests/archiver/commits.rs` fails without the fix. The fix changes no format, and works with validators of 0.2.0.
