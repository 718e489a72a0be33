# The SDKs kept outdated ledger times

**Found by** the tester of clients and connectors. With ledger time 10 minutes ahead, every scan token of an earlier `Ledger` was `token_expired`. After an account left a shard that was 2 hours ahead, every new request was `id_in_future`.

**Cause.** The SDKs read `ledger_leads` again only after `outcome_unknown`, which takes a lead of 24 hours.

**Fix.** They also read it after `id_in_future`, after an outcome whose ledger time is ahead of their own, and at a read if it is over 30 s old.

**Cost.** Those calls take one more round trip, of at most 2 s.

**Open.** The first request after such a move, or after a jump of over a day, is still refused, and tokens are expired until the next call. Ids and tokens are signed offline, so they cannot depend on a change
that no call has reported. The SDK cannot sign again with a new id either: a refusal has no proof, so a gateway could have both executed.

**Verdict.** It is a [limit](../../docs/guarantees.md), and needs over f wrong clocks. Python's `test_ids_follow_a_jump_of_ledger_time_only_after_the_next_call` tests the stated behavior.

**Tests.** `sdk/python/tests/test_id_clock.py` and `sdk/typescript/test/id-clock.test.js`.
