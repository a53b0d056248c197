# A retired replica's disk kept its power

Found by a review of the documented limits, by a model.

**Symptom.** After `authority retire`, the old disk's etcd credential was admitted on the peer port, and an attestation signed with its key suspended the service.

**Cause.** etcd's authority was never rotated, and the attestation key derived from the first signing key.

**Fix.** From feature level 3, a generation's file also holds a new authority for etcd, from whose key the attestation key derives. What a replica presents
and accepts is a function of its directory, so it needs no quorum to know it. It accepts the next generation once it has the file, presents it once it is
announced, and drops the previous one at the retirement. etcd reads its authorities only at its start, so each member restarts twice: when the operator
asks for its keys, which is one replica at a time, and 5 s after its predecessor in the list.

**Rejected, by reasoning.**
- Link certificates, as for the federation's authority: the existing etcd authority has a path length of 0, and as far as I know Go does not exempt self-issued links.
- Switching the certificate and the trust together at the retirement: a replica that misses it could never read the announcement.
- Signing attestations with the newest generation: a replica from a snapshot before the rotation could not verify them during the overlap.

**Cost.** Sites' stored attestations have no effect from the retirement until their next version. An earlier rotation must be repeated.

**A gap in the first fix,** found by an independent test of rotation, by a model. An unannounced generation's file from an attempt below level 3 was
reused without an authority for etcd, so the rotation silently kept the old one. `authority rotate` now appends that authority, and waits until each replica
lists its certificate. The signing key stays, because a replica may already sign with it if a restore has lost the announcement.

**A return to 0.3.0.** The same test found that a replica reissued by 0.3.0 after a rotation could not join, because that release signs with etcd's initial authority.
`docs/upgrading.md` now has the operator copy the current one over it. One run with real processes confirmed the reissue, and a later upgrade of that replica; the suite has only an expected failure. An automatic copy was not attempted. Until the retirement, this release reads the same two files as the initial authority, and they would have to change together on every replica and in each operator's directory.

**Tests.** `tests/operations/test_retired_keys.py`.
