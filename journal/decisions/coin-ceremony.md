# The coin ceremony and placement

## The problem

A dealer knows a committee's coin secret and could predict every leader. Real networks need keys that nobody has seen whole,
made by operators who can only be expected to copy files. Nothing here is on a critical path, so nothing was benchmarked.

## Choices

- **FROST's key generation, from `frost-core`.** Its shares are values of a polynomial at `i + 1` in the coin's group, so
  they are coin secrets as they are. At first we used `frost-ristretto255`, but its newest release needs `curve25519-dalek` 4.1.3 and
  `heapless` 0.7, which have RustSec advisories. The ciphersuite is now a hundred lines of ours that name the group and the hash; the protocol is still the
  library's, and the files are unchanged. A test checks that five of seven shares give one coin and that four do not.
- **No complaint round.** A bad dealer aborts the ceremony and is named. Tolerating it needs a broadcast channel and more
  exchanges, and a founding member that cheats should be replaced anyway. By aborting and retrying, a member can bias the public
  key, which does not help it predict a coin.
- **Three exchanges.** The textbook order has four: identities, commitments, shares, confirmations. A commitment needs only the
  committee's size and the member's index, so it travels with the identity.
- **Confirmations replace a broadcast channel.** Each member signs the hash of all identities and the resulting public keys, and
  `mojave genesis` requires all of them to match. Operators compare one value, the network id.

A repeatable command needs one more rule. Whoever controls the exchange could substitute its own encryption keys, collect a
member's shares, restore the real identities and let the member deal the same polynomial again. So a member stores the hash of the
identities before it publishes shares, and refuses any other.

## Placement

Spreading each committee over sites first would give a site with one host a validator of every committee. The limit per site is
therefore f, or the least that fits, and within it the least loaded host wins. With ties broken by host order, 160 validators on
40 hosts in 4 sites came out as 3 to 5 per host, because the early sites filled first. Breaking ties by the site's load gives 4 on each.
