# A rounded or zero-padded amount was paid

**Found by** the tester of the gateways and SDKs. A payout file's `1.23457e+06` paid 1,234,570, and `01.250` was read as 1.25.

**Cause.** The check of scientific notation knew only `E+`, and ignored `--decimals`, so `1.23E+02` also lost its cents. Any leading zero counted as proof of a decimal mark.

**Fix.** A number with an exponent of 0 or more must have every digit down to the minor unit, unless it has a typed form such as `1.5e6`. Only a single `0` proves a decimal mark.
`replay` and `--amount` use the same parser.

**Cost.** An exact `1e+06` or `1.5e+18`, as R and Python write them, is refused too, since `printf("%g")` writes the former for 1,000,004. `replay --round` reads them.

**Test.** `shortened_or_zero_padded_amount_is_refused`
