# One account could use up another's quota of gifted tickets

**Found by** a tester of gateways and SDKs, a model.

**Symptom.** After 1,000 free tickets from a spammer, every gift to the victim returned until the next day.

**Cause.** All senders shared the recipient's quota, which bounds the tickets that nobody can delete.

**Fix.** From protocol 6, 255 further senders can give 8 tickets each beyond that quota. The sender that has used it up gets no such share.

| Option | Verdict |
|---|---|
| A quota per pair of sender and recipient | One ticket that is passed around would create a permanent row for each pair of accounts, and the victim's tickets would have no bound |
| Charge only the sender | Many senders then fill a victim's account |

**Cost.** A victim can be sent 2,040 more tickets a day, and has one more row of at most 4.4 kB. Keeping all gifts out now takes 256 accounts, which only the registrar opens.

**Test.** `spammer_that_uses_up_a_gift_quota_leaves_other_senders_their_share`

## The state of an account without money

Such an account can still create about 43 MiB a day, by issuing 640,000 free seats and buying them. That is the documented [quota](../decisions/state-quotas.md), which lets a promoter without money issue six stadiums. A lower one would reject programs that follow the manual, and so would a deposit. Neither was built.
