# The current placement was not offered beside new VMs, in a site, or with its own restart host

Found by models that tested the limits and the proofs.

## How it showed

- 300 VMs, a tenth of them new, with `--tolerate-failures 1 --max-moves 0` on hosts under 60% full: exit status 7, and a host to add.
- Two clusters with the costs 410 and 520, under `--minimize cost --max-moves 3`: exit status 1 with 4 moves, although doing nothing was valid.
- The executed plan of the night before, with a tolerated failure: 4 moves that saved no host.

## Cause

The plan without moves was offered only if every item had a feasible origin, so one new VM disabled it. A cluster of a site offered it only if it beat
the cluster's own best plan, which is within the whole limit, and the table of trade-offs rounded its range down and so skipped the row with all hosts.
The completion of the restarts activated the largest empty host first, even one that is off, and not the empty host that the last plan had left on.

## Fix

`CurrentPlacement` and `GreedyCompletion` give each item without an origin a host, and leave all others where they are. A site gets that plan whenever it has fewer
moves than any other. The restarts also try the empty hosts that are on. A pass over shards that exceeds a limit offers it too, because the deadline may end the run there.
Steps over costs end at the greatest cost.

A wrong guess for the third case was that the random search for restarts had missed one: 64 repeats changed nothing.

## Tests

`RuleMigrationTest.currentPlacementIsCompletedWithNewVms` and `CurrentPlacementRunTest`.
