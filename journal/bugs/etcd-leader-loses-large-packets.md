# Nothing commits while etcd's leader loses large packets (open)

**Found by** an independent test of the core, by a model, with a network namespace for each machine. Release 0.4.0 has it too.

**Reproduction.** It needs root. On the machine of etcd's leader, add `meta length > 1400 drop` for the other machines to an nftables input chain, as after an MTU mismatch.
No job's update counted within 120 s. Under load, nothing committed for 79 of the fault's 80 s, and six terms began. The same fault at an etcd follower, or the loss of all packets, is tolerated.

**Cause, inferred.** Raft's heartbeats and their replies are small, so etcd keeps its leader. A follower forwards each write to it, and the large ones stall. A new blockfed leader uses the same etcd leader.

**No fix was built.** These were examined on paper:

| Option | Obstacle |
|---|---|
| A replica whose writes time out moves etcd's leader | Only that leader serves `MoveLeader`, and a new TLS connection to it may need a large packet too. An overload or a slow disk also times out writes, and would then add elections. |
| The faulty machine's replica moves it | Its own writes succeed, so it needs the others' reports of theirs, and a way to tell this fault from a follower's. |
| A padded and a small probe between replicas, with a move if only the padded ones fail for every peer | The most promising, because an overload fails both. It needs a connection for each size, since TCP stalls all data behind a lost segment, and a simulation of etcd's leader, which `tests/deterministic` lacks. |

None helps with an external etcd. **Workaround:** stop the replica on that machine, so that etcd elects another leader.

**Why it has no expected failure.** The simulated store has no Raft leader and no packets. A test there would have to program the inferred stall itself, and a fix that moves etcd's leader could not make it pass.
With real processes, a user-space relay sees a TCP stream and no packet sizes, and only a wait of a minute or more would show that nothing commits. Neither test was built.
