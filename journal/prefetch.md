# Prefetching a candidate version

The workers are idle while the replicas vote. Release 0.1.0 used that time: it offered the candidate to two
sites for each worker, which kept its chunks and exposed them only after the commit.

## The leak

A candidate can be abandoned: a site is revoked, K is raised, or the commit fails and a later upload joins the
round. The committed version then has the same parent and nearly the same updates. A site that kept the
candidate can subtract the two, and isolate one update whatever K is. In the deterministic simulation, the
candidate on offer had four sites and the committed version three of them. The subtraction itself was not run.

The wrong guess was that a candidate is harmless because the client never exposes it. That protects the
site's training, but a member controls its own client.

## Options

| Option | Verdict |
|---|---|
| Never abandon an offered candidate | A revocation would miss the round, and a new leader does not know what was offered |
| Seal the round durably before the offer: one etcd write fixes its updates and settings, every later leader must commit exactly those, and operators' commands apply to the next round | It would allow prefetching again. Not built: losing both copies of an accumulator after the seal needs a further rule, such as holding its block |
| Encrypt the candidate's chunks, and release the key at the commit | Not built: one more pass over every prefetched byte at both ends |
| **Offer only committed versions** | Chosen |

Chunks are read by their BLAKE3 digests, and only a manifest names those. A site that is offered no candidate
therefore cannot request a chunk of one, unless it already knows the chunk's content.

## Cost

The download now starts after the commit, so a round grows by at most the duration of the vote.

| Setting | Cost |
|---|---|
| One machine at scale 0.2, one run each, with similar steal time ([turnaround.md](turnaround.md)) | 22.9 s with prefetching and 24.6 s without: 7% |
| 64 server cores, where the whole commit took 10.9 s of 123.7 s | At most about 9%; not measured |

Both rows come from earlier commits. `alternatives/candidate_prefetch.patch` restores the code.

A small workload shows no cost beyond its noise. `simulate tuvara --scale 0.05 --rounds 2 --workers 12
--site-processes 12` ran alternately on an idle 32-core AMD EPYC machine, with float32 on the wire. The later
commit also has every other change since the release. The p99 turnaround, in seconds:

| Commit | Round 1 | Round 2 | Server CPU in round 2 |
|---|---|---|---|
| 3979d57 | 13.8, 15.1, 14.0 | 4.6, 5.0, 5.5 | 42.7, 43.3, 47.2 |
| 8c4945b | 14.9, 14.5, 18.3 | 4.8, 5.4, 4.9 | 41.1, 46.0, 43.6 |
