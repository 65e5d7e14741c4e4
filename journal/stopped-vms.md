# Stopped VMs are items

## The problem

Up to 0.8.0 the search ignored stopped VMs. `StoppedStorage` then exchanged VMs to leave them their storage, and `RelocationPlanner` looked for targets after the plan was fixed.
Models that tested the release found [seven faults](bugs/stopped-vms-after-the-search.md) with that one cause. On generated estates with 70% of the disk in use and 23% stopped rows,
1,000, 4,000 and 15,000 VMs all ended with exit status 9: at 1,000 the plan kept 43 hosts, and the disks alone need 47.

## The options

| Option | Why it was or was not chosen |
|---|---|
| Give the repair a timeout, and let it keep hosts on | Not built. The search would still aim at 43 hosts, the bound would stay at 43, and the order, the limits and both checkers would each need a second kind of move |
| Pin every stopped VM | Not built. With 23% stopped rows nearly every host has one |
| Make them items with only their storage and rules | Chosen. Placement, bounds, order, dependencies, limits and replay are the existing ones, and the repair is deleted |

`Workload` derives the items, so the reader and `apply` build workloads as before. `placement.csv` still omits stopped VMs, because a program that sums its rows would count their CPUs.

## Measured

Two workers on cores of their own, a 40 s deadline, one run each, on a busy machine. The inputs have 15 running VMs for each host, and 60% of the memory in use.

| Running + stopped VMs | Options | Now | 0.8.0 |
|---|---|---|---|
| 1,000 + 300, disks 70% full | | 47 hosts of 67, optimal, 341 moves, 8 s | Status 9 |
| 4,000 + 1,200, the same | | 187 of 267, optimal, 1,407 moves, 12 s | Status 9 |
| 15,000 + 4,500, the same | | 700 of 1,000, optimal, 5,257 moves, 23 s | No host freed, or status 9 |
| 15,000 + 4,500, the same | `--window 30m` | 821 hosts, 31 s | 1,000 hosts after 150 s |
| 1,000 + 300, disks 30% full | `--tolerate-failures 1` | 42 hosts, optimal, 454 moves, 9 s | 42 hosts, 386 moves and 121 relocations, 8 s |
| 3,000 + 6,000, disks 20% full | | 121 hosts, optimal, 3,238 moves, 21 s | 121 hosts, 1,185 moves and 2,329 relocations, 12 s |
| 5,000 + 50,000, no disk column | | 204 hosts, optimal, 19,698 moves, 26 s | 204 hosts, 1,936 moves and 19,349 relocations, 20 s |
| 1,000 + 0 | | 43 hosts, 356 moves, 6 s | The same |

The figures of 0.8.0 for full disks are those of the bug reports.

## What went wrong on the way

- **Items without demands pile up.** Every host is as good as any other, so the plan for 50,000 stopped VMs had 4,639 steps. `ArrivalBalancer` spreads them.
- **55,000 items missed a 40 s deadline in one of two runs.** Above 1,000 such VMs, those of one host are bundled. Both changes together gave 105 steps.
- **The standby item of a tolerated failure became false**, because a failed host keeps its stopped VMs. It now leaves their dimensions free, and with host types it is dropped.
  The restart bound ignores their storage, so 1,000 + 300 on full disks ends with 48 hosts for a bound of 47.

## A group that is violated already

0.8.0 let such a stopped VM stay, and applied the group only if it moved. A conflict group cannot express "unless both stay".

| Option | Effect |
|---|---|
| Drop the membership | A relocation may end where the VM cannot start |
| Pin the VM | Each such VM keeps a host on for ever |
| Repair the violation | Chosen, as for a running VM. It costs a move, once. A group that no placement can meet falls back to the pin |

## What it costs

- A violated group of a stopped VM now needs a move, so a very low `--max-moves` or `--window` can give status 1.
- A host that holds stopped VMs is no spare, so a nearly full cluster with `--spare-hosts` can give status 7.
- The fuzzer ran about 370 small inputs with stopped VMs against CP-SAT and an independent replay, without an unsafe plan, false bound or false refusal. In four of them 0.8.0 had a safe plan and this design has none: one for the first reason and three with spares.
- `instance.json` has version 3, and `migrations.csv` has the relocations. `RelocationPlanner` stays for resumed runs of earlier releases.
