# Named operators

**Problem.** Everyone who looked at the dashboard needed a copy of the directory from `init`. It holds the signing key,
cannot be revoked, and appears in the audit log as `operator/operator`.

## Where the role lives

These options were compared by reading the code. Only the last was built.

| Option | Result |
|---|---|
| A role in the leader's registry, with an ordinary operator's certificate | Workers and followers would need the registry. A server of 0.3.1, or a restore of an older backup, would take a viewer for an operator. |
| A new `Role.VIEWER` | Safe on 0.3.1, but it cannot carry a list of studies, and each comparison with `Role.OPERATOR` needs a second case. |
| A fourth attribute of the subject, with the role and the studies | **Chosen.** 0.3.1 accepts exactly three attributes, and closes the connection. Every node checks it in `Router.authorize_peer`, also for a relayed call, and a renewal copies it. A change of role needs a new certificate. |

The permitted paths are lists in `model/operator_access.py`, so a new endpoint is refused until someone classifies it.
A test calls every endpoint on the leader and a worker, and compares a viewer's with its own list.

## What turned out to be a write

- **A download.** It takes a lease, which is stored in etcd and keeps a version from deletion. A viewer therefore gets no tensors.
- **`SET_ANNOUNCEMENT`.** The first plan gave a named operator every route. That one changes the authorities that sites and
  workers trust, which is as good as a signing key. It stays with the directory from `init`, as does the revocation of any credential by ID.
- A viewer still writes three things: its renewal, one adoption report for each rotation, and the start of a stopped study that it reads.

## Rotation and restore

A site learns of a rotation from the offer of a version, which a viewer never requests. A named session therefore reads the
announcement when it starts, and reports its generation. `authority retire` waits for that. A dashboard that runs through a
rotation needs one other command in its directory.

A restore repeats `operator add` and `operator revoke` from the surviving ledgers. If an addition is lost, its certificate would be
valid and unlisted. So the default study's leader refuses a named certificate without a record, and `issued-operators/`
lets `operator revoke` find it. Other processes check only revocations.

## Open

- Invitations are signed locally, so they need the directory from `init`, and the log does not name a person for them.
- `operator add` generates the key, which the issuer then hands over. The issuer can sign any certificate anyway.
- Certificates can be limited to studies, and every router enforces that. No command sets the limit yet. With further studies, it needs
  `Router.study_name` set in their processes, and `covers_study` in the handlers that open and list studies.
- A restore is tested through its replay of a real snapshot, not on a restored cluster.
- The deterministic simulation has no named operator. No step of a round reads the registry.

## etcd

An installed `etcd` on `PATH` already preceded the pinned 3.4.16, which is still conda-forge's newest. We considered searching all of `PATH`
for the newest release, and did not build it. Once all members run 3.5, the data no longer opens with 3.4, and 3.6 does not follow 3.4.
A restart of blockfed must not make that choice. A member now logs a warning when it starts 3.4.

`tests/metadata` gives 161 passes and 2 expected failures both on Debian unstable's 3.5.30, its newest, and on conda-forge's 3.4.16.
Neither offers 3.6, which remains untested.
