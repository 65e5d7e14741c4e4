# Rows that are not placed, and hosts of different sizes

**Problem.** A plan powered off a host under an excluded VM, migrated vCLS and storage controller VMs, stranded stopped VMs without
mention, and moved VMs onto hosts in maintenance or disconnected. `--hosts` refused all three real RVTools layouts that were tried. The
search and its proofs know only nameless items on identical hosts, and the bound must stay true.

## Excluded rows

| Option | Consequence |
|---|---|
| Refuse a filter that splits a host | Safe, but `--exclude owner=x` becomes useless |
| Subtract the load from that host's capacity | Several bin types in the LP, the pricing and every certificate. Not built |
| Pin the row | The reduction of clusters.md is exact, and every checker already knows pins. Chosen |

Pinning alone made a circle: a VM that fits no host is excluded, and then overloads its host as a pin. So a host that its excluded rows
overload leaves the problem, and stays on. Pinning also counted every other sample of a VM that a filter on the time selects, so an excluded
row with the name and host of an included one is dropped.

## Per-host agents

| Option | Consequence |
|---|---|
| Pin them | Every node with a DaemonSet stays on: 4 hosts in place of 1 on four nodes with one pod each |
| Drop them | Hosts are overfilled by their demand |
| Subtract the largest total of one host from every host | Exact for equal agents, and safe otherwise. Chosen |

vCLS runs on at most three hosts, so reserving it everywhere is slightly too much, and the result says that its bound holds for that size.
Storage controllers are pinned instead: powering off their host takes a storage node from the cluster, which no column shows to be safe.

The first version took a host with only agents for an empty host that is on. That is exactly how a drained Kubernetes node looks, so
without `--hosts` such a host is now outside the plan.

## Stopped VMs and templates

| Option | Consequence |
|---|---|
| Keep their hosts on | In the three real exports they are on 1 of 4, 2 of 8 and 7 of 8 hosts that have a VM. In the last, the only host that the plan frees has one |
| Place them, with only their storage as demand | Exact, but `migrations.csv` would mix cold and live moves, and the move bound would count them |
| List them with an action and a target | The host count is that of the running VMs. Chosen |

At first the placement left no room for their disks, and a host that then lacked the storage got a `relocate` row, with exit status 0. A script
that read only the moves overfilled 3 of 46 hosts in an export of 900 running and 100 stopped VMs.

| Option | Consequence |
|---|---|
| Only another exit status | That ordinary export would fail every night |
| Reserve the largest stopped total on every host, as for agents | 4.6 of 15 TiB there, which makes disk the binding resource: 32 hosts in place of 29 in one cluster, by volume alone |
| A capacity for each host in the annealing, the pricing and the dives | Not built: every search and certificate assumes one size |
| Exchange items before a placement is ordered, and order within the storage that is left | The same 46 hosts and 186 moves, which meet the bound, and no host is overfilled. Chosen (`StoppedStorage`) |

The exchange is greedy, one item for at most one. Where it fails, the exit status is 10. The bounds ignore stopped VMs, so they stay true.

## Hosts of different sizes

Each cluster is planned for the component-wise minimum of its usable hosts, which needs no change to any proof. One real cluster has
hosts of 24 and 28 cores, and another differs by 0.02% in memory; a tolerance for the second would overfill the smaller host, so there
is none. Only the order of the moves uses the real sizes, where a larger host can replace a temporary one.

The first version took every numeric column that both files share for a resource when `--host` is absent. Proxmox has `uptime` and the
usage columns `cpu` and `mem` in both, so now only known names are taken, and any other is refused with both remedies.

## Exact loads in the move order

`HostLoads` divided all resources by one power of two when the largest could overflow a sum. One cell with 15 decimal places then rounded
every cpu demand up to a whole host: 254 moves through 46 hosts that do not exist, in place of 127. A shift for each resource would still
round. A carry beside each load is exact, and it removed the sequencer's fallback for moves that only the rounding had rejected.

## Check

60 random inputs with one or two clusters of unequal hosts, host states, excluded and stopped rows and DaemonSet pods went through
`solve`, `verify --input` and `check_run.py`. A separate script replayed the moves against the raw rows and solved each by brute force.
56 gave the optimum with no overload and no row left on a powered-off host without an action; 5 of those needed a further host and ended
with status 7. The other 4 had no VM left to plan and were refused.
