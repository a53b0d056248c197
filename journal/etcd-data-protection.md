# Keeping intact etcd data

## Defragmentation

Defragmentation can corrupt etcd's database: by a crash during it (etcd #14733), and by a snapshot that is
applied at the same time (#20271). The later fix is in 3.4.38 and 3.5.23. We assume 3.6.5 for the 3.6 line, and did not
confirm it. The default is 3.4.16, and each member defragmented automatically. We did not reproduce either fault.

| Option | Result |
|---|---|
| Pin a fixed release | conda-forge's newest is 3.4.16 and Debian 12 has 3.4.23. Unstable's 3.5.30 passes our tests and opens 3.4.16's data, but it has no stable address to pin. It would also leave a binary on `PATH` exposed. |
| Refuse the affected releases | No default binary would remain. |
| Mark a defragmentation, and rejoin after an interrupted one | Loses the data of a single member, and misses the snapshot race. |
| Defragment a copy offline | Needs `etcdctl`, which a configured binary may lack. |
| **Never defragment an affected release** | Chosen. It needs no upgrade, so existing data opens unchanged. |

Compaction frees pages and bbolt reuses them. With 3.4.16, one member, 20 kB values and 2 s of retention, the file
was 10 MiB after 25, 50, 72 and 94 MiB of writes. But the quota counts free pages, so one peak would raise NOSPACE
for good. The quota is therefore on top of the file's size at the start, and a member whose free pages have
exhausted it restarts.

### The first safe releases were wrong

We took 3.4.38, 3.5.23 and 3.6.5 for safe. They rename the new file without a sync of its directory, so a power loss can
bring back the old file, without the writes since. etcd's changelogs list that sync for 3.5.37, 3.6.18 and 3.7.5
(#23096 to #23098). We checked `backend.go` at each tag: those three have it, and 3.4.45, 3.5.36, 3.6.17 and 3.7.4 do not.
The loss was not reproduced. A sync by the replica after the request would leave a window, because etcd writes again
before it replies. So the list of safe releases changed, and no 3.4 release is in it.

## Exit causes

A substring anywhere in etcd's output used to invalidate the Raft log, and etcd logs the TLS server name of a
rejected connection. Now the JSON logger has stdout to itself, and only a whole `msg` or `error` field of three
known entries counts. Nothing on stderr does, because libraries print unescaped text there.

Three unexplained exits used to mean corrupt data, but an incompatible binary exits the same way. A list of its
messages could not cover later releases, so two experiments decide: the binary must run for 2 s from an empty
directory, and the admitting member must run the same release. The first alone passes a release that
cannot read older data; the second alone passes a broken build. The trial uses other ports, since the replica
would otherwise read an empty store.
