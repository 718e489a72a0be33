# The SDKs took a cart's leg for an allocation

With `wait_for="allocated"`, both SDKs returned any certified `saved` entry that had seats. That rule dates from when only the seller's entry of an
order had them. The entry of an accepted leg has seats too, but its cart can still be rejected. So a dishonest gateway could make a rejected cart
look allocated, with a valid proof. The helper that lists a cart's tickets then returned that leg's seats. An honest gateway never sends such an entry,
and the Rust client already checked the step.

The SDKs now require the step `Order`, and list tickets only for a settled cart. Reading the code found it. The tests are in `test_submission.py` and
`submission.test.js`, with a scripted gateway; they failed before the change.
