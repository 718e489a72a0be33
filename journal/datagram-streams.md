# Datagrams that carry whole streams

The first datagram layer is in [packet-loss.md](packet-loss.md).
