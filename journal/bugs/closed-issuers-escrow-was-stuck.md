# A closed issuer's escrow waited for up to 1,000 days

**Found by** the fixer of [closures](escrow-prevented-closure.md), a model.

**Symptom.** A closed issuer cannot cancel its event, so holders got `event_not_cancelled`, and the controller `escrow_locked` until `escrow_until_ms`.

**Fix.** From protocol 6, a closed issuer pays a refund claim from an escrow that is still locked, without a cancellation. So at any time someone can end that escrow: the holders before `escrow_until_ms`, and the controller afterwards.
A cancellation by the controller would be a new action in every SDK, and could not be undone by `Reopen`.

**Cost.** A seat that is refunded that way stays void if the account is reopened. The escrow of a cancelled event still waits for every holder, whose money it is.

**Test.** `holders_reclaim_the_locked_escrow_of_a_closed_issuer_without_a_cancellation`
