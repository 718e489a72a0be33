# Faulty validators used up a simulation's events among themselves

**Found by** simulator seed 9421016, which replays at `53f5602`.

**Symptom.** The run reached its limit of 6 million events while two moves were copying, which counts as lost liveness.

**Cause.** Three faulty validators answered each other's distorted `Progress` messages without end. Those were 99% of all messages. The moves went on, and the same run ends after 6.7 million events.

**Fix.** Deliveries between faulty validators have their own limit of 6 million. That of all other events and the limits on simulated time are unchanged, and so is the run of every seed.

**Cost.** None; the product is unchanged.

**Test.** That seed, which takes a minute and is not in the test suite.
