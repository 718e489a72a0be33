# An unannounced sale

## Questions for separate machines

Eight cores show the collapse with buckets of 60 kB, one or two clients and committees of 4. They cannot hold the stadium's buckets of 24,000 wallets, its 16 gateways or its five sites. So:

1. Do the changes that end the collapse on eight cores also end it in the tour of `stadium.toml`, with and without the site loss? If not, which phase is slow there?
2. Does the on-sale at 300,000 requests/s pass its check, and does the planner leave slow shards alone?

The smallest cluster that holds these loads is that of [the earlier table](time-breakdown.md#machines), with 70 machines. `8094d70` runs on the same machines for comparison.
