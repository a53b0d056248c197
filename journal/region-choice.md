# A site's choice of region, and `allowed_regions`

**Problem.** A hospital should not have to name its region, may be behind a proxy or a firewall, and may be forbidden to send
its update abroad. [regions.md](regions.md) has the coordinator's side.

## Finding the nearest region

| Option | Result |
|---|---|
| TCP's round trip | Rejected on paper: it ends at a proxy, and the deterministic simulation has no sockets. |
| The leader maps addresses to regions | Rejected on paper: it needs a database, and knows nothing of the site's firewall. |
| The first region to answer | Rejected on paper: under a limit of one connection, the first to be asked wins. |
| The least of three empty reads from one worker of each region, one region at a time | **Chosen.** A process's first request waits for it. Later rankings run in the background and keep the minima. |

The site sends its whole ranking, and the leader takes the first active region. A loss and a return therefore need no decision at the site.
The site drops a region only after a failed transfer and a failed probe, since a probe alone can time out on a full link and would move a running upload.
The selector is part of `LeaderClient`, so clients, operators and simulated sites share it.

On emulated links with real TCP, no site sent or received 0.05 M across regions in any round without a fault.

## `allowed_regions`

- The leader selects only allowed groups, and the site checks each plan's region again and logs it before the first chunk.
- An unknown name raises `ConfigurationError`, not `PolicyError`: the latter deletes the update, and a misspelling must lose nothing.
- A restricted site also downloads from an allowed region first. Otherwise the leader would count it in the wrong region when it predicts a conflict.
- The refusal before an upload counts every site that could use the region, because it is final and drops all blocks of the update.

**The prediction is weak when attendance varies.** An independent run had 6 sites restricted to one region, 6 to another and 6 unrestricted, about half of them
in each round. In 71 rounds, 78 blocks were held as `region_policy`, and only 2 updates were refused. So one or two sites can hold a block for all.
That run had two regions. Each hold therefore had fewer than K sites on both sides, and neither region could have advanced the block alone.
A refusal would only have cost the update's other blocks too. With a third region the block could advance, and these options were rejected on paper:

| Option | Reason |
|---|---|
| One restricted region adds the third's sum to reach K, and sends the total to the other | It could subtract that total from each version, and would learn the other's small sum. |
| A conflicting upload waits instead | Two regions can wait for each other over different blocks, until whole updates are stale. |
| Leave the conflicting sums out of that block | The best one, but not built: the ledger, outcomes, thresholds and guard assume that an update counts in each of its blocks that advances. |

## What failed

- **An upload moved between two fallbacks without end.** With no preferred region active, the leader took the least loaded group at each request,
  and the upload itself was part of the load. One site waited 14 s, until its next ranking. The first guess was a timeout at the site. The scripted case
  passed again after an unrelated change, and the bug was found only by returning to the failing commit. An upload now moves only to a preferred region.
- **A masked round was sealed with a region that was already down.** Its exited members could not resend, so all of their blocks were held. The leader now has every
  worker answer beside the last check of the envelopes. A loss between the seal and the vote still holds the blocks of members that cannot resend.
  Reducing before the seal, with a backup in another region, would close that window, but costs M more across regions.
- **Both refusals of that independent run came seconds after an outage.** The probable cause was that the leader still counted the region's sites in their fallback.
  A site now counts in every region that it has used. Updates whose sums have already crossed cause no refusal either, as the new one counts in the next round.
