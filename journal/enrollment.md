# Enrollment, revocation and the limits on one site

## A token that keeps mutual TLS on every socket

A new site has no certificate, yet every socket demands one.

| Option | Why not |
|---|---|
| A second port without client authentication | One more firewall rule and gateway route, and an HTTP parser open to the internet |
| Optional client certificates on the same port | Every endpoint would then depend on one check in Python, instead of on the handshake |
| The hospital mails a signing request to the operator | Two manual exchanges for each of 400 sites |
| **The token is a short-lived credential with the role `invitee`** | Chosen. The cost is its length: about 1,440 characters, so it travels as a file. |

The registry holds the invitation's credential ID, and after the join also the digest of the public key.
A request with the same key is a retry, and one with another key is a reuse. The site saves its key
before it sends anything, so a lost reply loses nothing.

## Where the signing key lives

Only the operator could sign, but then joins and renewals would need the operator's machine online.
An intermediate authority for each replica would look safer, but X.509 cannot restrict it to some of our
roles, and a replica already controls etcd and every version. So each replica holds a copy of the key, and
workers hold none. It follows that a replica cannot be revoked.

Replicas and the operator sign for themselves, so a cluster that was off until its certificates expired can
start. etcd reads its key files again at each handshake; a test confirms that on 3.4.16. Our own client
context for etcd did not, and now reloads them for each new connection.

Automatic renewal made a lost worker key valid forever, which the first version overlooked. `node revoke` closes that.

## A revoked site's accepted update

Keeping it costs nothing. But the usual reason to revoke is distrust, and the operator would then have to roll
back. Accumulators never subtract, so dropping it voids the round and every other site resends. We drop it, because
revocation is rare and `round close` avoids the cost for a site that leaves in good standing.

A check for each frame would end running transfers, but it is on the hot path. A sweep of the connections once a
second is not. The last of 7 connections, on 5 nodes, closed 0.87 to 0.99 s after the command returned (5 runs).

## One misbehaving site

Method: 3 replicas and 2 workers, four honest sites with updates of 4 MiB, and one more process that runs a behavior from
`tests/operations/misbehavior.py` and ignores every request to back off. The machine had 32 cores and a load average near 70, so
differences below 0.2 s are noise. "Before" already had the limits of 64 connections and 200 requests per second.
Each cell gives the range of three rounds, and the cores that the Python servers used in the 2 s before them.

| Behavior | Before | After | Change |
|---|---|---|---|
| None | 0.21-0.57 s, 0.16 | 0.33-0.51 s, 0.16 | |
| Trickles chunks, or claims a false rate | 0.35-0.47 s, 0.17 | 0.34-0.49 s, 0.18 | None |
| Reports completion without chunks | 0.32-0.39 s, 0.89 | 0.37-0.39 s, 0.25 | A rate limit on completions |
| Uploads with a wrong checksum | 0.39-0.48 s, 0.71 | 0.38-0.43 s, 0.39 | The same |
| Reports a worker unreachable | 0.44-0.46 s, 0.49 | 0.38-0.40 s, 0.57 | None: it takes two sites |
| Collects refusals | 0.44-0.76 s, 0.48 | 0.33-0.81 s, 0.58 | A cap on stored refusals |
| Reads random digests | 0.33-0.47 s, 2.43 | 0.30-0.40 s, 1.74 | The read ends early and costs 100 requests |
| Reads one chunk again and again | 0.53-0.68 s, 2.19 | 0.41-0.48 s, 2.63 | 8 downloads at once |
| Sends invalid 1 MiB messages | **7 s, 15 s, then a timeout at 30 s**, 2.92 | 0.34-0.40 s, 1.27 | See below |

We expected trickling to be the danger, and planned to preempt grants. It was harmless: a site holds one
reservation, and the default budgets hold at least two. Preemption would instead have hurt honest slow sites.

The real fault was in error reporting. pydantic collects every error, and a message of 1 MiB can have
900,000. Validating and listing them blocked the event loop for up to 6.3 s, twice the leader's timeout.
Not listing them leaves 1.8 s. Counting commas before parsing, with a limit of 10,000, refuses such a message at once.
The rate limit is checked again just before parsing, because 64 connections can all pass the first check and only then send
their bodies.

By arithmetic, not by measurement: refusals were limited to 256 per round but kept for 1,000 rounds, which
allowed about 190 MB of etcd for each site. The second cap leaves about 2.5 MB.

What remains: a site that ignores refusals still occupies 1 to 2.6 cores over the five processes. A refusal closes the connection,
so each further attempt costs a handshake, and downloads of real chunks have no byte limit. Collecting refusals adds about 0.4 s to a round, probably because
its 256 writes share the recorder's lock.

The limits cost 8 microseconds per request. In `simulate tuvara --scale 0.002`, no site used more than 3 of its burst of 1,000.

## Fuzzing

Hypothesis found that deeply nested TOML escaped as a `RecursionError`; an integer of 5,000 digits escaped as a `ValueError`.
After that fix, atheris ran each target of `tests/operations/fuzz_targets.py` for 120 s and found nothing: 400,000 HTTP requests,
1.9 million messages, 770,000 configurations, 940,000 rosters, 15 million keys and 34 million tokens. It has no coverage
inside pydantic, zlib or OpenSSL, so the last two figures mean little. No fuzzer found the slow validation above; a timed
test with a large input did.

Saving the roster in 61 forms found one silent misreading: `1.200` in a file with semicolons is 1,200. It is now
refused as ambiguous.

## The gateway

One HAProxy backend for each process would need every machine's core count in advance. Instead, `set-dst-port` takes the
port from the server name, and a range for each node bounds it. The first configuration set `maxconn 100000`, and HAProxy
refused to start under a limit of 20,000 open files. The tests had passed a smaller value and hid that; a trial from the
documents alone, with tinyproxy as the hospital's proxy, found it.
