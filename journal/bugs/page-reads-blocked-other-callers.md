# One caller's pages of tickets made a gateway's other reads time out

**Found by** a model-run test of sales.

**Symptom.** A bot read pages of 1,000 tickets on 4,000 connections, and 35 of another caller's 60 balance reads timed out.

**Cause.** All reads shared one client, and a validator serves a connection's reads in order.

**Fix.** Balances, a caller's first 16 pages in progress, and all further pages use three different clients. A window in the gateway would also have limited cheap pages. The 60 reads now took at most 0.22 s.

**Cost.** None measured. Callers with over 16 pages in progress still wait for each other, and a backend's users count as one caller.

**Test.** `backlog_of_pages_blocks_no_read_of_another_caller`
