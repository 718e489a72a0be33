# Wake-ups in the transport and its link emulation

## The problem

160 validators share 32 cores, and each sends about 100 small messages per round of 55 ms: 288,000 messages/s. Waking an
idle thread on this kind of virtual machine costs more than encrypting and sending the message. A naive emulated link
wakes twice per message: once to move the bytes, and once when its delay ends.

## Options

1. **Delay at the sender.** With jitter, each destination has its own deadline, so a broadcast is nine timer wake-ups on
   the sender and nine on the receivers. Not built.
2. **Delay at the receiver, reading on readiness.** The sender writes at once with a delivery time. The receiver wakes to
   read, and again to deliver.
3. **The same, with deferred reads (chosen).** A frame is written at least one one-way delay before it is due. While it
   holds any frame, the receiver sleeps on a condition variable, which sockets cannot wake, and reads them once or twice per delay.
4. **A minimum interval between turns,** on top of either. It also applies to real networks.

`examples/message_cost.rs`: 160 threads, 288,000 messages/s of 200 bytes, one write each, `--emulate-link 50,5,0.5`,
2 s per run, three alternating runs on 32 AMD EPYC cores that were also compiling. CPU covers both ends.

| Variant | CPU per message, µs | Turns per message | Median delay, ms |
|---|---|---|---|
| Option 2 | 43.5, 45.1, 40.5 | 1.21 to 1.31 | 26.7 |
| Option 3 | 45.6, 35.2, 35.9 | 0.84 to 0.87 | 26.6 |
| Option 3, Reno in place of BBR | 42.4, 35.2, 36.9 | 0.83 to 0.87 | 26.6 |
| Option 3, timer slack 500 µs in place of 50 | 26.9, 27.0, 36.1 | 0.60 | 26.8 |
| Option 3, minimum interval 2 ms | 25.4, 24.0, 25.4 | 0.26 | 27.5 |

The model's own median is 26.25 ms. Single runs: no emulation 49.4 µs and 0.94 turns; with a 1 ms interval, 35.3 µs without
emulation and 32.3 µs with it. Option 3's profile was 37% `send`, which includes the receiving side of loopback TCP, 37%
sleeping and waking, and 3% `recv`.

So deferred reads save about 15%, within noise in one run of three, and the interval saves 30% for 0.9 ms per hop. The interval
is a trade, so it is a setting, `Limits::min_turn_interval`.

## In the whole system

16 shards, 15,000 transfers/s, 2 withholding per committee. The validators used 17.5 cores, and the samples of a quarter
of them divided as follows: sleeping and waking 8.3%, TLS and the endpoint 7.4%, `send` 6.4%, `recv` and `epoll` 3.9%, the
process shell 0.9%. Curve arithmetic was 28%.

Other work held the load average between 49 and 83 during the next runs, one each, so they are only indications:

| Minimum interval | Protocol thread switches/s | CPU per request, µs | Transfer p50, ms | Blocks |
|---|---|---|---|---|
| 0 | 68,800 | 1,147 | 522 | 2,131 |
| 0, timer slack 500 µs | 59,200 | 1,101 | 501 | 2,218 |
| 4 ms | 38,200 | 991 | 492 | 2,258 |

Runs with 0, 1 and 2 ms under heavier load made 15% to 31% fewer blocks, and cannot be compared with these.

## Moving the emulation below TLS

The stamps were first a kind of frame, so the decoder, the read loop and the datagram code all knew about emulation. It is now a
wrapper around the sockets, which a real network does not construct. Wrapping the whole endpoint instead would have lost the
packet level, where parity works. The wrapper holds ciphertext, so it costs a copy at each end, and decryption runs at delivery with
cold caches, as on a real network. TLS handshakes and datagram reports are now delayed too.

`message_cost --shards 1 --emulate-link 50,5,0.5 --min-turn-interval-us 3000`, in µs of CPU per message. Both builds ran at the same time on a busy
machine; each figure is the mean of five runs, and only those in one cell can be compared.

| Before / after | Small datagrams | 5,000-byte datagrams | TCP |
|---|---|---|---|
| The wrapper, with no copy of a write of one fragment | 31.5 / 31.9 (1,000 bytes) | 35.7 / 38.1 | 31.8 / 33.8 |
| And sockets read after 7/8 of the delay, not 1/2 | 20.9 / 20.3 (200 bytes) | 24.9 / 25.9 | 22.7 / 23.5 |

## Wrong guesses and things left alone

- Removing wake-ups gains less than I hoped, because with cold caches `send` alone costs 13 µs.
  Fewer messages is the only large gain left.
- I suspected BBR's pacing timers and pure acknowledgements. Reno changed nothing, and the kernel counted about one segment per
  message, because each connection carries both directions.
- I feared that deferred reads would delay large writes behind a full receive window. With 20 kB, 300 kB and 2 MB messages,
  options 2 and 3 had the same median delay within 0.3 ms.
- Deferred reads flatter us a little: on a real network every write is a `recv`. Without emulation a message cost 49 µs, against 36.
- 612 MB/s of 170 kB frames cost one core for both ends, of which copies are 21% and AES-GCM 21%. A record layer of our own
  could remove most copies. That is 1% of a 20-core committee at a rate above its peak, so the code stays with rustls.
- mio rounds timeouts up to a millisecond. The endpoint rounds down and waits for the rest with `ppoll` on the epoll descriptor,
  which costs a system call only for short timeouts. A `timerfd` would cost one per turn.
