# Protocol versions

## Problem

In release 0.1.0 every message was decoded strictly, so one new field broke every peer, and an unknown error
code became a permanent `bad_request`. 400 hospitals cannot upgrade on one day. Reading the code showed that
ignoring unknown fields everywhere would be wrong in three ways:

- A site decoded a grant and encoded it again, and the worker checked the signature of that encoding. An
  attestation was signed field by field. A dropped field would invalidate both.
- A site's cache stored the manifest encoded again, under the digest of the original. A dropped field would
  make every cached manifest look corrupt.
- An old leader would erase new fields of the state, and an old replica would vote without storing new chunks.

## Options

These were compared by reasoning and by tests of behavior; none is on a path whose time matters.

| Question | Option | Verdict |
|---|---|---|
| Which messages tolerate unknown fields? | All | An old node would ignore what it must act on. |
| | A base class for replies to sites | Nested types such as `Address` and `VersionId` are also in requests and in etcd, so each would exist twice. |
| | **Every reply, as a mode of the decoder** | One rule, at every depth. Requests and stored records stay strict. |
| How do signed records survive? | Keep unknown fields and encode them again | The bytes still depend on the field order and the number format of two releases. |
| | **The signed JSON as a string** | Nothing encodes it again, and a server verifies before it parses. Quotes are escaped, which adds a byte each. |
| Where is a request's version? | A header | The first plan. 0.1.0 ignores unknown headers, so it would execute a new operator's `rollback`, and the operator would then see an error. |
| | The TLS handshake (ALPN) | A failed handshake cannot tell 0.1.0 what to install. |
| | **The query** | 0.1.0 takes it for part of the path and answers 404 with no effect. The reply lacks the version header, which identifies 0.1.0. |
| Which code refuses an old peer? | A new `upgrade_required` | 0.1.0 would print a decoding error instead of the detail. |
| | **`bad_request`** | Every release knows it and stops. A site's outbox stays. |
| Who raises the feature level? | An operator's command | It would keep the way back open for longer, but a forgotten step leaves features off. |
| | **The leader** | An operator who wants a trial period leaves one node on the old release. |

A worker that is down counts with its last version. Otherwise the level would rise as soon as the last old
worker stopped, and a crash would lock it out. The cluster has no durable list of workers, so a new leader knows
only those of the last placement. If it raises the level meanwhile, the old worker is refused with an error.

## Checks

With the real code of 0.1.0, three replicas and two workers, in float32 and in int8:

- A new site and a new operator got the upgrade message from old servers, and `round pause` had no effect.
- After all nodes restarted with the new code, versions 0-2 had the same digests and values, the pending update
  counted in version 3 with the stored Nesterov state, and `version verify` passed on every replica.
- Replacing the five nodes one at a time, against the runbook, on an idle cluster, lost nothing either.
- An old operator and an old site printed the upgrade message. **An old worker printed nothing**, because it
  retries its registration silently. Servers therefore log each refused caller once.

The fields that were added since 0.1.0 all have defaults, and the digests of manifests, ledgers and the schema are
computed from their stored text, so nothing had to be migrated. The backup of that run is now a test fixture.

The rolling-upgrade test needs a release that does not exist yet. A mock server would test only the mock, so the test
copies the package, adds a field to 15 replies and signed records and to 8 requests and stored records, and runs the copy.
It takes 40 s on a loaded 32-core machine. Each of three planted faults made it fail: strict decoding of replies, a
manifest that the cache encodes again, and a feature level that forgets a stopped worker.
