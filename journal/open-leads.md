# Leads that nobody has followed up

Models noted these while they tested or fixed the code. None has a test. "Seen" means that it showed once; all others come from reading.

## Plans and proofs

- `verify` trusts the limits that waive a search and, without `--full`, `proof_check: passed`. No tester has edited a store with recomputed hashes.
- A cluster whose bound is refuted is published before the totals, with the whole `--max-moves`. The instance is audited again for every staging.
- An empty disk cell of a stopped VM counts as 0. Stopped VMs with contradictions other than a full group cost time that is linear in the hosts, each.
- The total `--max-moves` of a resumed site of 0.8.0 counts no relocations.
- With a tolerated failure the bound is weak, and with limits some small fleets have a better placement than the delivered one.
- `--max-worker-seconds` is divided equally among the clusters, and the totals convert the gap to an `int`.
- Separate runs with `--include cluster=x` and `--include cluster=y` may move two members of a spread group into one third rack.
- A plan that leaves the spares is compared with the bound on moves of the cheapest cost, so a deadline can give it status 5 (seen).
- With a tolerated failure, 100,000 VMs with their own lists of hosts [free no host](host-lists.md#the-search-freed-no-host) within a minute (seen).
- With short lists of hosts and a tolerated failure, 11,647 VMs stayed on 4,255 hosts for 100 s, although 1,938 suffice (seen).
- A small site got one move more than needed in a cluster with stopped VMs, which may exceed a tight `--max-moves` (seen). `--max-gap 0` accepts a bound whose check is owed (seen).
- A stopped VM with a filtered spread partner stores its allowed hosts as a list, not as a bitmap.

## Deadlines and overload

- With spread groups and a window or a limit on moves, a short run of over 20,000 VMs frees almost no host (seen: 8 of 2,964). One output of 83,000 VMs with a window takes 29 s (seen).
- With `--max-moves`, a site reserves time for a revision that is often not needed. It gave up a last round with 9 of 58 s unused (seen).
- Four clusters of 10,000 VMs were 1.5 s late under a deadline of 20 s, and 500 clusters on a saturated cluster had status 5 with 15 of 70 s unused (both seen).
- Above 128 clusters, and in a burst of one process, only an estimate reserves the time for the output.
- More time can give a worse first round: 30,000 VMs on three cores had 3,688 hosts after 12 s and 3,967 after 16 s (seen, as in 0.8.0).
- For a cluster that is fetched by id, `--max-hosts` answers for that cluster alone, and `resume --max-moves` is refused.
- A client with 2,000 runs whose machine had lost two thirds of its 8 cores was [late for 118 of them](first-plans.md#on-real-machines), by up to 4.7 s (seen).
- In an overload, about 4% of the nights end with exit status 5 for their moves. Their later rounds rank as improvements, like those of nights that have exit status 0 (seen).
- Each cluster's `instance.json` lists all skipped clusters. 8,000 stopped partners on as many hosts that are off give 8,000 host types, and one round in 90 s (seen).

## Apply and the drivers

- An operator's disabling before the next `apply` is taken for the effect of an unknown one.
- A VM of the plan is deleted, and an operator powers its empty host off: the status is 4 (seen).
- A plan may return a stopped VM to its own barred host, which `MoveCheck` refuses.
- A VM with the name and the size of a vCLS VM counts as an agent, and `solve` takes the other agents' names at face value.
- Without a window, `run-night` may execute a stale plan again on every night. logind's `RemoveIPC` may delete the machine's lock while it is held.
- Redaction misses forms such as `-Psecret` and `curl -u a:b`. A `disable` that took effect but exited with 1, before an inventory failed, left its host disabled without a report (seen).
- With the command driver, a repeated power-off cannot tell a host that an operator has since booted.
- SIGTERM waits for the evidence of a move whose program has exited with 255, by default for five minutes (seen).
- The next `solve` reads an empty host with a system VM as disconnected.
- OpenStack: an inherited migration is never aborted, `Retry-After` is ignored, and the metadata of a boot volume or a deleted image pins nothing. A host above its capacity could be relieved since Placement 14.
- OpenStack: recording a power-off blocks for 60 s (seen).
- libvirt: SIGKILL directly after a migration loses the autostart flag, and a network that is inactive on both hosts may block a stopped domain.
- With a Glance that never answers, `apply` had not ended after 500 s (seen). `--dry-run` waited 296 s for an unconfirmed `disable` (seen).
- `solve --tolerate-failures 1` refuses an export from an outage of Glance, without naming Glance (seen).
- If an operator enables a host before any inventory has shown it disabled, `apply` seems to wait five minutes for a lagging inventory (seen).

## The cluster

- A worker's failed reload of credentials is only logged.
- A leader of 0.8.0 ignores the format in a spec, so it would start a later release's queued run without the newer rules. After a change in the DNS, a pack's upload may reach the other process.
- A run waits behind the trial processes of large ones after a failover.
- In a damaged backup of 0.8.0, a flipped bit in a run's id, team, labels or limits cannot be detected.
- Untrusted handshakes are audited without a limit on their rate, and a partial write cuts one audit entry.
- A restore loses a revocation from after its backup, if `revoked.txt` lacks it too.
- `ClockFaultTest` has no suspension of two masters of three.
- With an outdated `--cluster` and an empty master at the former address, a restarting master applies the move and a caught-up one does not.
- `list` of 16,000 runs takes about 4 s (seen), since the leader opens each run's packs.
- A client that only the leader refuses waits until its deadline.
- After a return to 0.7.0, one run of 0.8.0 makes `list` fail for all runs (seen).
- Two slow uploads may time out small submissions. A truncated backup that a client of 0.8.0 wrote loses its revocations, with a warning (seen).
- Under writes, a returning master with an outdated record may refuse its vote if only the reloading leader has the last entry.

## Not tested

200 random inputs on idle cores; summaries that travel between workers;
OpenStack with over 1,000 servers; any real vSphere.
