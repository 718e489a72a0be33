# Wasteful connections displaced a busy sender of the same rank

**Found by** seed 30619 of the simulator.

**Symptom.** A client sent 12,800 requests per second with an unknown key, on 129 connections. A sender of 25 transfers per second, with the same credential, waited over 5 s for one of them.

**Cause.** Each wasteful connection is counted as a sender of its own, so the flood's rank fell to that of one connection, which was also the correct sender's. The queue holds 32 requests.
It was always full of that rank, and dropped the newest request among 130 connections that had at most one each.

**Fix.** In a validator's throttle, the ranks of wasteful connections are classes of their own.

**Cost.** None. A flood with wasteful and other connections can hold up to twice as many classes, each with an equal share.

**Test.** `busy_sender_is_served_beside_wasteful_connections_of_its_rank`
