# Proving a client credential

## The problem

Whoever had `genesis.json` and a route to a validator could read every balance and block. The only advice was a firewall.
The options below were compared by failure cases, not benchmarked: none touches the path of a request.

## Where the proof goes

| Option | Objection |
|---|---|
| A bearer token in the first frame | Up to f validators are Byzantine, and each could reuse every token that it sees on other shards. |
| X.509 client certificates under the operator's key | A rustls listener accepts raw keys or certificates, not both, and validators use raw keys. It also puts an ASN.1 parser before authentication. |
| A list of client keys in replicated state | Issuing needs a running network, and a validator with an empty disk would refuse everyone. |
| **The key in the TLS handshake, and the operator's signature over it in the first frame** | One more signature check per connection |

## Telling the client why

- A TLS alert cannot carry the cause, since the credential arrives after the handshake. So the verdict is a frame.
- Clients send requests behind their credential. Closing a socket with unread bytes resets the connection, and the client may
  then see the reset instead of the verdict. The validator therefore keeps a refused connection, counted as a handshake,
  and discards up to 256 KiB.
- An expiry or a revocation only closes the connection. The client dials again when it has work and gets the cause then, so
  no frame after the first belongs to the transport.
- One refusal proves nothing. After the first, the client dials the rest of that committee and believes f+1 equal causes.

## Smaller choices

- The ALPN name says whether the dialer is a client. Deciding by key would turn a validator with a wrong key file into
  a refused client with a misleading error.
- The operator's key is not revocable, because undoing that would need a connection.
- At the client limit, the credential with the most connections loses one. By address, one holder with many addresses could displace the others.
- A test network ignores a credential of another network, so `MOJAVE_CREDENTIAL` in a shell does not break `mojave demo`.
