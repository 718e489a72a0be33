# Slow callers of the gateway

## Problem

A call was charged its declared size, or 1 MiB if chunked, before any byte arrived. So 256 heads made every write
`overloaded`. Responses were not charged at all: 200 callers that never read held 1.7 GB in errors that quoted their
input. Idle connections could take all 8,192 slots in the same way.

## Options

They were compared by reasoning; only the last was built.

| Option | Verdict |
|---|---|
| Charge bytes as they arrive | Necessary, but 256 bodies that lack their last byte have the same effect. |
| Short timeouts, or a minimum rate | They end every attempt of an honest caller on a slow link, and a reconnecting caller still fills the limit. |
| Limits per address | Behind a proxy all callers have one address. |
| Close the oldest holder when a limit is reached | Chosen. A slow caller is tolerated until its resources are needed, and a prompt one holds them too briefly to become the oldest. |

One pool type serves buffers and connections. A connection whose complete call is being worked on is in neither pool.

The write timeout is `TCP_USER_TIMEOUT`. It counts only time without progress, and unlike a timer in the process it also
frees the kernel's send buffer.

## Measurements

Resident memory after callers each send an invalid 1 MB body and never read. One run each, on a busy machine; an idle
gateway has 55 MB.

| Gateway | 200 callers | 2,000 callers |
|---|---|---|
| 0.1.0 | 2,270 MB | Not measured |
| With the pools, and messages cut to 512 bytes | 520 MB | 840 MB |
| Also refusing strings over 16 KiB before parsing | 290 MB | 540 MB |

Cutting the message seemed enough, but serde had already built it, and the allocator keeps freed memory for ten minutes.
