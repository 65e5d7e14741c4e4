# What a planner decides

## A price for powering off

**Problem.** With the fewest hosts at any cost, a night made 14 moves to power off the host that the night before had powered on.

**Decision.** The delivered plan minimizes moves + price x hosts among the rows of the trade-off table that need no more hosts than are
on. Without that limit, a low price would power hosts on, or add them, to save a move. `--fewest-moves` is a price of 0 with the limit
of `--max-hosts`. One comparator, `PlanGoal.orderScores`, covers both, `--max-moves` and sites.

A week on six fleet shapes of 1,000 VMs (`bench/migration-week --seed 5`, 2 workers, 40 s a night, a busy machine). A reversal is a change
of the host count against the direction of the one before it, the first night's included.

| | Reversals | Moves on nights 2 to 7 | Host-nights | Nights with at most 30 moves that took one job |
|---|---|---|---|---|
| Default | 9, on 5 fleets | 760 | 2,870 | 26 of 28 |
| `--power-off-price 15` | 0 | 532 | 3,078 | 21 of 32 |

A price below a host's number of VMs also prevents the first consolidation: a fleet with 23 VMs on each host stayed on 43 hosts instead of 26.

In that week the opening still gave 70% of its work to the fewest hosts, and the delivered row had one short repair: plans of 5 moves
had a bound of 0, and a night without a move cost 4 to 5 worker-seconds. The opening now repairs the rows first, skips the fewest hosts if
their bound exceeds the price, and gives the rest to the selected row. One of those nights then took 2.2 worker-seconds.

`--fewest-moves` first searched only from the limit upward. Nothing then kept a new VM off an empty host, so the opening also repairs on
the lower host counts whose bound allows as few moves.

## Limits for a site

| Option | Why or why not |
|---|---|
| Divide the limit among the clusters beforehand | A cluster's cost is unknown before its search |
| One run for the whole site | Loses the independent proofs, results and refusals of the clusters |
| Each run waits for the others before it writes | One write, but a slow or failed cluster would hold back every result |
| **Each run finds a table; the client selects by dynamic programming and rewrites the results that change** | Chosen. The runs stay independent and detachable, and a crash between the writes leaves no total, which `resume` repairs |

Only the last was built. A site cannot stop early for `--max-hosts`, because no run knows the others' counts.

## Host failures

The first version restarted VMs within the usable capacity, and found no absorbed failure on any of 40 nights. That is a theorem: a plan that
absorbs a failure that way has a placement on one host fewer. Restarts may therefore use the headroom, as moves do. With equal hosts one
spare absorbs every single failure, so the number of missing spares is 0 or 1 for each cluster and needs no search.

`RestartSearch` drops each item that has as many candidate hosts as its host has items, tests the total room for each prefix of the rest,
and then searches depth-first. On 204 plans of 1,000 VMs with 24,624 hosts:

| Headroom in every resource | Absorbed | Undecided | Mean time for a plan, warm |
|---|---|---|---|
| 5% | 320 | 0 | 1.5 ms |
| 10% | 2,360 | 0 | 1.2 ms |
| 20% | 13,903 | 0 | 1.5 ms |

Counting a host with a pinned VM as never absorbed would give 0 for every cluster with storage controllers, so such hosts are counted apart.

## Tomorrow's hosts

Further columns in `hosts.csv` would have saved a file, but its rows include hosts that never exist, and its readers take two columns.
`next-hosts.csv` leaves out a capacity that equals `--host`: the reader takes the lower of the two, so the file would silently cap a later
what-if.
