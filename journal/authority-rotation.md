# Rotating the authority without a new enrollment

## Problem

A site trusted one authority and knew the replicas' addresses from its token, for good. Every replica's disk
holds the signing key, so replacing machines left valid keys behind, and the only remedy was 400 new tokens. Some
hospitals are offline for months, and those with 0.2.0 cannot learn anything new.

## Options

Only the chosen designs were built. The others were rejected by reasoning.

| Question | Option | Verdict |
|---|---|---|
| Trust | Three phases: distribute the new root, switch the signer, drop the old root | The switch must wait for the last offline site, or that site cannot verify a server and never learns why. |
| | A link: the old key signs the new one, and every certificate carries all links | Chosen. The signer changes at once, and a site of any age or release still verifies the servers. |
| The new key's way to the replicas | Over the operator's TLS connection | One command, but the old key would authenticate the channel for its successor. |
| | A file, copied like the node's directory | Chosen. The command checks that every replica has it. |
| Retirement | Keep the old root in TLS, and refuse it with a message | A node that has no revocation list yet admits other nodes, so the old key would keep some power. |
| | Remove the root, once nobody needs it | Chosen. A site counts as moved only when it reports what its directory holds; a node, by the certificate in a handshake. |
| Addresses | Sites copy the leader's list | One wrong entry or closed firewall would cut a site off. |
| | The operator announces; a site probes each address before it stores it | Chosen. |
| Discovery | Sites poll | More requests for each short job. A digest in the version offer costs nothing until the first announcement. |

## Details that mattered

- Existing roots have a path length of 0, which forbids intermediates. A link with the root's own subject is
  self-issued, and OpenSSL does not count it. A test runs the real 0.2.0 against such a chain.
- The number of links is a certificate's generation. The first version stored only the newest link, so the second
  rotation never took effect. The test now rotates twice.
- An interrupted renewal was resumed only because its certificate was due. A rotation renews early, so the
  site would have kept a refused key for a year. A saved renewal key now makes the renewal due.
- The limit of two early renewals would have refused a third rotation within two years. It grows with the generation.
- `site join` compared `ca.pem` to recognize its own federation. It now compares the first authority's key ID.
- A worker that could not reach the leader would ask a follower to relay its renewal. It would take the follower's
  refusal for the leader's, and delete a key that the leader may have recorded. Only sites and operators relay now.

## Result

Six sites trained without pause on three replicas and two workers, through three rotations and retirements, with the
leader killed during the second. In two runs, of 30 and 29 rounds, no site saw an error and the final values were right.
The longest round took 4.6 s and 3.6 s, on a machine with other load.
