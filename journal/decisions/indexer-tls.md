# Verifying PostgreSQL's certificate

## Problem

The indexer used rustls with a verifier of its own, because webpki refuses much that PostgreSQL's manual tells operators
to create: version 1 certificates, a name that is only in the common name, and a leaf with `CA:TRUE`. To accept a
self-signed certificate, that verifier skipped the chain check for one that was listed in `sslrootcert`. The chain check
is also the one that reads the dates and the key usage, so an expired certificate passed `verify-full`.

## Options

| Option | Verdict |
|---|---|
| Add a date check and more exceptions to the verifier | It needs an X.509 parser, and each exception is another place for this mistake |
| Plain webpki | Safe, but refuses those setups |
| OpenSSL, built from source | No system package, but the binary would miss the distribution's security updates |
| The system's OpenSSL | Chosen. libpq uses it too, so the two agree by construction. The build needs its headers. |

`sdk/tests/test_postgres_tls.py` gives 18 certificates to the indexer and to `psql`, in three combinations of mode and host.

## What OpenSSL does not decide

- libpq matches names itself. For a DNS name, OpenSSL's rule gave the same results. For an IP address, libpq also accepts
  the address as a `dNSName` or common name, so a callback overrides exactly that one error.
- The connector starts with the system's roots, and `set_ca_file` adds to them. `sslrootcert` therefore replaces the store first.
- `prefer` used to verify. That protected nothing, since an impostor can decline TLS, and it refused a server with a
  self-signed certificate. It now follows libpq.
- `require` still verifies the chain and the name, unlike in libpq. Releases have documented that, and relaxing it would
  silently remove the protection from those who rely on it.
- Only the URL was read, so `PGSSLMODE=verify-full` still sent the password without TLS. `verify-ca` without `sslrootcert` trusted the system's roots for any name.
  Parameters are now collected in libpq's order, and a restriction that the driver lacks is an error. `require` in the variable has libpq's meaning, since no release promised another.
