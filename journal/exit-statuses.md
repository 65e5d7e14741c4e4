# Exit statuses that a script can act on

## Problem

`solve && execute` was unsafe. Status 0 meant only that a placement was on disk: also when no worker had ever run, when an operator had
cancelled the run, and when the plan moved a VM to a host that the inventory lacks. The command computed its status while printing, so
neither `result.json` nor the Java API had it, and `--max-gap` lived only in the process that parsed it.

## Decisions

| Question | Options | Choice and reason |
|---|---|---|
| Where the status is computed | In the presenter; from the stored result | From the result, as one enum in order of precedence. The command, `result.json`, the total of several clusters and the API cannot disagree |
| Precedence | Keep every released non-zero status and only split 0; causes before consequences | Causes first. A run without a search nearly always has a gap, so a script with `--max-gap` would never have seen status 5 |
| `--max-gap` and `--max-moves` | New statuses; keep 1 | Keep 1, which released scripts test for. `outcome` tells them apart |
| Ctrl-C, SIGTERM and `Run.cancel` | Status 6; status 0 | 0 if a search ran. The caller asked for the best plan so far, and the API's documented way to stop at a small gap is `cancel`. Only a cancellation that the caller did not make is news to it |
| A run that is still active, or whose cluster was lost after some rounds | A status of its own; 0 | 0. The plan is feasible, ordered and searched, and `stop_reason` says that a better one may follow |
| New hosts without `--hosts` | Status 7; a warning | A warning. The file names only hosts that run a VM, so the others are unknown |
| Refused clusters | Highest or lowest precedence | Lowest, so that 8 promises that every plan that was written may be executed |

"No search ran" is read from the rounds, not from the stop reason: an unreachable cluster, failed tasks, a signal and a `fetch` of a
queued run all give it. Tasks of the migration phase do not count as a search.

## A killed setup of several clusters

The index `clusters.json` is written after the runs, and nothing is searched or submitted before it. Writing it first would have needed
the input again to complete the setup. So a repeated `solve` deletes the runs that have no round and were never submitted, under a lock
on the whole directory, and refuses any other.

## Wrong first guess

`cluster status` first required a worker of the leader's code version. The documented rolling upgrade restarts the workers first and then
waits for `healthy`, so it would have waited forever. A worker of any master's version now counts.

## A plan without its migration phase

A night of 10,000 VMs ended with status 0 and 9,741 moves, where a search finds 122: the client's short repair ended before it was
feasible, and the plan was the incumbent. A complete phase is never judged, because its bound can be weak. A phase that did not run is
`moves_not_searched` from a gap of 10 moves, at which a complete one would have continued. Any unfinished phase would have failed most short
deadlines, so an incomplete one needs a gap of half the VMs, the sign of an unrepaired incumbent. The thresholds are judgments, not fitted.

## Status 5 on a working cluster

Three of 200 nights on an overloaded cluster ended as `moves_not_searched`. In two, the unfinished phase still moved most VMs at a tight host count.
The third had 10,000 VMs, and its first round of moves waited until the deadline. The client's own repair gave it 182 moves, and a bound of 2 made that status 5.

| Measure | Decision |
|---|---|
| The first round of each phase [goes before other runs' improvements](run-order.md) | Built |
| The reserve for the phase includes the wait of the run's first job, which had that priority | Built. Later jobs are improvements, and their waits would overstate it |
| A repaired plan is executable at the deadline and for an active run, whoever repaired it | Built. The gap of 10 moves still applies if the cluster was lost or its tasks failed |
| At the deadline, the plan of one whole round is executable, even if it moves most VMs | Built. The hosts are the objective, and `--max-moves` is the limit on moves. A warning names the table's repaired row |
| Deliver that row instead | Not built. It is often the better plan: 206 hosts and 125 moves against 202 and 816 in one case. But the deadline must return the best incumbent, and `verify` checks that |
| `fetch` of an active run writes the last executable round while a new incumbent has no plan | Built. Before, one night was executable after 5 s, and then had status 5 for 30 s |
| Never status 5 at the deadline | Rejected. A deadline too short for one round would again move 9,741 of 10,000 VMs with status 0 |

The acceptance is stored in the result, so the results of earlier releases keep their outcomes. Status 5 remains possible if the first rounds of
all runs exceed the cluster's capacity before their deadlines, or if every round of moves was shortened and repaired nothing. Above 2,500 items no plan
exists before the search for hosts has ended, so a `fetch` until then can have status 5.

Shortened rounds now count like a whole one, at the deadline and at `--max-worker-seconds`: a whole round can also end with a plan that moves most VMs, so the length of the tasks had decided the status, and not the plan.
That became acceptable once [the opening anneals the incumbent](move-completion.md#an-opening-that-cannot-fail). At a limit, `moves_not_searched` now means that no task of the phase completed.
