# Five bugs of clients that were left open at first

Models that checked records of requests and tested the fixes found them. All were fixed later: [the first](failed-fleet-command-replaces-totals.md),
[the second](later-max-gap-stays-in-one-directory.md), [the fourth](detached-search-ignores-reserve.md) and [the other two](short-deadline-precedes-connection.md).

| Symptom | Cause | Obstacle |
|---|---|---|
| One cluster's run is deleted and another improves. `resume DIR` exits with 1, but replaces the executable totals by better ones | The totals follow the clusters' files after a failure too. The error now says so | The other clusters must get their results, and totals that do not follow them fail `verify` |
| After `resume --max-gap 0`, a `fetch` into a new directory applies the limit of `solve` | A later limit is stored only in `run.pb` | It needs a change of the protocol, and neither `fetch` nor the `resume` of a final result changes the cluster |
| `resume --deadline 2s` writes round 0 as `cluster_unreachable` | [Its cutoff](reserve-precedes-first-response.md) precedes the first connection of a cold client | Waiting would exceed that deadline |
| On a slow disk, the `resume` of a detached run stops waiting before the cluster's migration phase | The submission leaves only the fixed reserve, and the `resume` also the measured one | The collecting client's disk and load are unknown at the submission |
| A plain `resume` of 600 clusters on 2 cores, 32 s before the deadline, writes round 0 for a quarter of them and ends early | It [reserves the output twice](fleet-reserve-counted-twice.md), and copying that many runs takes more than 4 s | `run.pb` does not record the reserve that its deadline already leaves |
