# Leads that nobody has followed up

Models noted these while they tested or fixed the code. None has a test. "Seen" means that it showed once; all others come from reading.

## Plans and proofs

- `verify` trusts the record's `search_missing`, `searched_host_count` and proof status, and does not compare `restarts.csv` and `unplanned.csv` with `result.pb`. No store was edited with recomputed hashes.
- A stopped VM whose group is dropped is invisible to its partners, so a running one can move to its host (seen, in a case where that was unavoidable).
- One cold standby in a full group blocks an evacuation with status 7 or 9 (seen). An empty disk cell of a stopped VM counts as 0.
- The total `--max-moves` of a resumed site of 0.8.0 counts no relocations. A kill can leave the clusters' files published before the totals.
- With a tolerated failure the bound is weak, and with limits some small fleets have a better placement than the delivered one.
- `--max-worker-seconds` is divided equally among the clusters, and the totals convert the gap to an `int`.
- Separate runs with `--include cluster=x` and `--include cluster=y` may move two members of a spread group into one third rack.
- An excluded VM in the rack of a disconnected partner still refuses its cluster (seen).
- With `--tolerate-failures 1`, one standalone host of an RVTools export gives the whole input status 7 (seen).
- A plan that leaves the spares is compared with the bound on moves of the cheapest cost, so a deadline can give it status 5 (seen).
- With a tolerated failure, 100,000 VMs with their own lists of hosts [free no host](host-lists.md#the-search-freed-no-host) within a minute (seen).

## Deadlines and overload

- [One random input](deadline-floor.md#57-random-inputs) was 41 s late on shared cores, and five of 13,000 to 62,000 VMs got no search (seen).
- A client with 2,000 runs on about 2.5 cores was late for 118 of them, by up to 4.7 s, and 987 had no search (seen).
- A large run whose search for hosts stalls ends up to 30% before its deadline, with a gap, because that search cannot resume after the moves (seen).
- Four clusters of 10,000 VMs were 1.5 s late under a deadline of 20 s, and 500 clusters on a saturated cluster had status 5 with 15 of 70 s unused (both seen).
- Above 128 clusters, and in a burst of one process, only an estimate reserves the time for the output.
- More time can give a worse first round: 30,000 VMs on three cores had 3,688 hosts after 12 s and 3,967 after 16 s (seen, as in 0.8.0).
- For a cluster that is fetched by id, `--max-hosts` answers for that cluster alone, and `resume --max-moves` is refused.
- A client with 2,000 runs whose machine had lost two thirds of its 8 cores was [late for 118 of them](first-plans.md#on-real-machines), by up to 4.7 s (seen).
- Nights that an overloaded client took 53 s to create [ended without a search](first-plans.md#on-real-machines) after 63 of their 120 s, some as `detached` (seen).
- In an overload, about 4% of the nights end with exit status 5 for their moves. Their later rounds rank as improvements, like those of nights that have exit status 0 (seen).
- Each cluster's `instance.json` lists all skipped clusters, and each VM with a partner outside the plan stores the names of almost all hosts.

## Apply and the drivers

- `apply` ignores a move that 0.8.0 has started, once `resume` has marked that plan as `input_outdated`.
- An unknown disabling stays open for ever, so an operator's later one is taken for its effect.
- A VM of the plan is deleted, and an operator powers its empty host off: the status is 4 (seen).
- A plan may return a stopped VM to its own barred host, which `MoveCheck` refuses.
- An affinity member that moves to a filtered host between `solve` and `apply` counts as gone (seen).
- A namesake in a skipped or filtered cluster is not found, and a name may change between `NAME` and `NAMESPACE/NAME`.
- With the command driver, a repeated power-off cannot tell a host that an operator has since booted.
- SIGTERM waits for the evidence of a move whose program has exited with 255, by default for five minutes (seen). Nothing clears a move that has failed on its target, so its directory never reaches `all`.
- The next `solve` reads an empty host with a system VM as disconnected.
- OpenStack: an inherited migration is never aborted, `Retry-After` is ignored, and an image's huge pages or TPM pin nothing. A host above its capacity could be relieved since Placement 14.
- OpenStack: a host that an operator enables during the wait for the scheduler is still powered off (seen), and recording a power-off blocks for 60 s (seen).
- libvirt: a stopped domain's networks are not checked on the target, and SIGKILL directly after a migration loses the autostart flag.

## The cluster

- A single master starts and leads without its `packs` directory, and reports a transient read error as lost data (both seen).
- A backup with a transient read error gets its final name although it is incomplete (seen). `--allow-incomplete` refuses a directory with a damaged snapshot (seen).
- A SIGKILL of only the trial process fails its run as too large for the heap.
- A name in the DNS that leads back to a replaced master, which has kept running, makes the others work with it again.
- A running backup continues after its certificate is revoked, and a worker's failed reload of credentials is only logged.
- In a damaged backup of 0.8.0, a flipped bit in a run's id, team, labels or limits cannot be detected.
- Untrusted handshakes are audited without a limit on their rate, and a partial write cuts one audit entry.
- A restore loses a revocation from after its backup, if `revoked.txt` lacks it too.
- A backup with a damaged summary may restore without its revocations, and without a warning about them.
- `ClockFaultTest` has no suspension of two masters of three.
- A master writes `revocations/` before it checks whose directory it has.
- With an outdated `--cluster` and an empty master at the former address, a restarting master applies the move and a caught-up one does not.
- A master with a damaged file `member` takes the addresses of the first peer that answers, which may be a replaced master, and not those of its `--cluster` (seen).
- An excluded master with another cluster's disk may block the restarts of the others.
- If a driver's step gets its permit but no thread, as when the heap is full, its run stays admitted without a next step.
- `list` of 16,000 runs takes 4 to 5 s (seen). Backup, restore and failover of an input that is stored in parts are untested.
- A client that only the leader refuses waits until its deadline.
- After a return to 0.7.0, one run of 0.8.0 makes `list` fail for all runs (seen).

## Not tested

Deadlines on a cluster or with several clusters since results are staged; the fuzzer with disconnected hosts or filters; summaries that travel between workers;
wrong clocks under load; OpenStack with over 1,000 servers; any real vSphere.
