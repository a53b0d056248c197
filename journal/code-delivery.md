# Delivering training code

## Problem

Each change of the script, and each `study resume`, needed a person at 400 hospitals. In a trial, an outdated script and an imported module with a
flipped sign both counted, and the model card gave the second the correct digest, because that covered one file. Any delivery also gives the operator a path
into a hospital's machine, so the operator must never be able to run what the hospital has not approved.

The options below were compared on paper, unless a row has a figure. Only those in bold were built.

## The format

| Option | Result |
|---|---|
| tar or zip, named by its hash | The hash changes with times, owners and the compressor, so a reviewer cannot reproduce it. Links, duplicate names and devices must each be refused. |
| A wheel | Installing one is what a hospital forbids. |
| **A canonical manifest, then the contents** | It cannot express a link. The decoder builds the bundle again from the bytes that it has read, with the publisher's own checks, and compares digests. |

## Where the servers keep it

| Option | Result |
|---|---|
| Chunks of a version | A manifest would name the bundle, so a publication would need a commit, which a finished or paused study lacks. Votes, retention, scrubbing and backups would each learn a new kind of chunk. |
| A store of its own on each replica | A second path for votes, catch-up and repair |
| **etcd, in parts of 512 KiB** | A write is on a majority, a returning replica catches up, and the snapshot of each backup has it. The survivor's copy of etcd's values got one more prefix. |

The price is a size limit: 8 MiB for a bundle, and 20 MiB for all retained archives. The tutorial's code has about 4 kB. The audit log keeps a digest forever, but not its files.
An incompressible bundle of 8 MiB took 2.2 to 2.9 s to publish to three local replicas, and 0.07 to 0.11 s to fetch again, with 0.03 to 0.05 s of the leader's CPU (four runs, loaded machine).
So 400 sites would cost the leader about 16 CPU seconds for the largest bundle; that was not run.

## How an update names its bundle

A new field would have passed through the outbox, the declaration, the ledger and a feature level. **`script_digest` carries the bundle's digest instead,** under the existing
policy key. The model card tells a bundle from a script by the audit log.

## Stopping a job

The first design sent SIGTERM to the launcher, as `cluster run` did. That is wrong for `sbatch --wait`, whose job outlives it: the old bundle would have
trained beside the new one, and a queued job would have started long after its approval was checked.

| Option | Result |
|---|---|
| `scancel`, and its equivalent for each launcher | Code for each scheduler, and none for a hospital's wrapper script |
| A thread in the job | It needs `runpy` in place of `python train.py`, and a stuck extension that holds the GIL stops it. |
| A parent that forwards signals | A scheduler signals both, so the script gets each signal twice. |
| **The start script verifies, starts a small watcher and executes the entry point** | The job is the launcher's own process. A file says that it may run, and a lock says that it still does. |

The start script is Python with a `#!` line, which `sbatch` executes and `torchrun` imports. Each process unpacks its own copy from the verified archive.
Verifying one shared tree would have failed on the `__pycache__` of a faster rank.

With Slurm 22.05 on one node, a script that records its signals saved before each next job started: at a new bundle, after `scancel`, at `--signal=B:TERM`, and with two ranks of `torchrun`.
A job that was replaced in the queue started later, and exited without running its bundle.

A wrong guess in a test: it paused the job with SIGSTOP and killed `site run`. The kernel then sends SIGHUP to the orphaned process group, which ended the job without its SIGTERM handler.
That applies only to a job that is stopped at that instant.

## Learning of a new bundle

A long poll would hold one connection for good, and some hospitals' firewalls allow only one. **`site run` polls and closes its connection.** The leader sets the interval so that all sites together
send 10 polls a second: 40 s at 400 sites. The first choice was 20 a second, which took 5.5% of a core of the leader in one run of 10 s, with a handshake for each.
It confirms its leadership only if the answer has changed or a job is about to start, so idle polls write nothing to etcd but the dashboard's checkpoint.

## While a new bundle awaits approval

Stopping would halt every hospital until its reviewer has time, and lose rare blocks their K. So the last started bundle keeps running.
`rounds.require_current_bundle` is the alternative for code that must not count. It is off because it refuses the last update of every replaced job. A grace period for that update was considered,
and dropped: the setting would then admit exactly the code that the operator has just withdrawn.

## The scenario

`ROLLOUT_SITE_COUNT=20 pytest tests/code_delivery/test_rollout.py` changes the script of 20 continuous sites with one publication and one signature. It kills the leader, two jobs with SIGKILL and two with SIGTERM.
Each step changes its own element. No element changed in two versions, and every step counted, except for those of the two killed jobs after their last snapshot.
That exception is the loops' existing rule for SIGKILL. The run took 149 s and 6.5 CPU minutes on three cores of a loaded machine, so CI runs 4 sites.

The tutorial's own study also ran once at 20 sites, with `join_federation` and the pretrained encoders. In its second round, three jobs got SIGKILL, the batch size changed with one publication and one
signature, and the leader was killed. Round 2 counted 18 updates of the old bundle and 2 of the new, and rounds 3 and 4 counted 20 of the new one. Each of the 74 updates in the sites' egress logs counted exactly once.
Round 1 was closed by hand with 14 sites, because the run's policies at first lacked `min_threshold_examples`. After the finish, each `site run` used 0.5% of a core and 89 MB, at one poll in 2 s.

Four seeded bugs each failed a test: SIGKILL in place of SIGTERM at a change of the bundle, a signature without the federation, no comparison of the files with the digest, and trust in any signer.
