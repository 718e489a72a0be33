# A resent partial debit lacked the amount taken

**Found by** the developer of controls, a model, who listed it as a known issue.

**Symptom.** A controller that lost the reply to a debit with `allows_partial` got `settled` on the resend, but no amount. Only the index had it.

**Cause.** A record has a status and seats. The amount was only in the `Debited` entry.

**Fix.** From protocol 6, the record of a debit has its amount in `seats`, after a number that no seat has. The gateway, the commands and both SDKs show it as `debited_amount`, for the first outcome too.
A new field would have changed the encoding of every entry, which released SDKs verify. The `balance_change` of a replay must stay 0, since sums over blocks include it.

**Cost.** 12 bytes per debit's record. An SDK of 0.2.0 shows those three numbers as the `seats` of a resent debit.

**Tests.** `resend_and_look_up_of_a_partial_debit_have_the_amount_taken`, an entry in the SDKs' test vectors, and the script `resent_debit_lacks_amount`.
