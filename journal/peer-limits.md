# Limits on one peer, and the end of a replaced key

## CPU time

**Problem.** Release 0.1.0 limited sizes and request rates, but each parser had to remember to yield. An upload
could carry a 16 MiB error frame, whose JSON blocked the leader until it was replaced. A handshake that asked for
priority skipped every queue. Empty frames yielded only once per MiB, which is 131,072 frames.

| Option | Result |
|---|---|
| A count limit in each parser | Not built. It covers only the inputs that someone has thought of, and a model with many tiny blocks is legitimate. |
| Refuse a site that is over a limit | Already there. A refusal closes the connection, so a site that ignores it costs a handshake each time. |
| Charge each address | Not built. All sites share the gateway's address. |
| **Measure thread CPU time for each site, and delay its reads** | Chosen. It covers TLS, HTTP, frames, JSON and handlers alike, and a false positive only costs time. |

Plaintext earns 10 ns a byte, so chunks are free. Size limits still bound each single step. Handshakes have no
identity yet, so they have only a size limit and a queue.

One site floods four connections for 4 s on loopback. One run each, on a 32-core machine with other load. The share
is that of the server's thread, and includes a 5 ms timer that measures the longest stall.

| Input | Share of a core, before | After | Longest stall, before | After |
|---|---|---|---|---|
| Empty frames | 0.99 | 0.35 | 6,080 ms | 13 ms |
| One-byte HTTP chunks | 0.99 | 0.37 | 10 ms | 13 ms |
| One-byte TLS records | 0.46 | 0.34 | 34 ms | 24 ms |
| Refused requests | 0.44 | 0.41 | 13 ms | 16 ms |

The shares exceed the budget of 0.2 plus its burst: the event loop's own work, and accepting and closing a
connection, are charged to nobody. An upload of 3,000 MiB, with both ends on one thread, took 2.30, 2.58 and 2.40 s
before, and 1.85, 2.06 and 2.46 s after, in alternating runs. That difference is noise.

## Connections

A limit that refuses the newest connection favors dead ones: after an outage, half-open connections held all 64.
TCP keep-alive needs over 3 minutes to find them. Now a new connection replaces the longest idle one, and any
`rate_limited` closes the site's connections that have been silent for 10 s, which also frees their upload and
download streams. The limit is 256, because five clients with 16 waiting calls each are not idle.

## Replaced keys

**Problem.** A renewal left the old certificate valid, so a copy of an old key could renew forever.

| Option | Result |
|---|---|
| Retire the old key at the new key's first use | Not built. Until then, a copy can get a second successor, and every node must report first uses. |
| Accept only the newest key of a credential | Not built. `node reissue` and the operator sign without the leader, and would be locked out. |
| **Retire it in the renewal's transaction** | Chosen. The old key can only repeat the request for the same public key, which is useless without the private key that the site saved first. |

Key IDs travel in the list of revoked credentials, so every node already receives them. Each costs about 95 bytes
of cluster state until its certificate expires: about one for each site.

**Wrong guess.** The client first loaded whatever `credential.pem` held after a `forbidden`. A running client of a
revoked site then took over the identity of its next enrollment. It now follows only the same credential ID.
