# A list of allowed hosts for each VM

## The problem

Such lists make each host a type and each VM a restriction. The code assumed few of both, and [paid for each pair](bugs/allowed-hosts-cost-vms-times-hosts.md): 600 million for 100,000 VMs on 6,667 hosts, although the lists have 450,000 entries.

All times are single runs on two cores of a busy machine.

## The sets

| Option | Result |
|---|---|
| Bitmaps, and loops over words or set bits | No result after 80 s, and the same memory |
| RoaringBitmap | Not tried. Most inputs have a few types, where the inner loops' `contains` is one shift, and each small set would need several objects |
| **`IndexSet`: a bitmap if that is small, otherwise a sorted array** | A result after 49 s of 60. 25,000 hosts fit 2 GiB, with a result after 83 s of 90 |

The sets are immutable, so steps share them. A sorted array has a signature of 64 bits, which rejects most other indexes without a search.
First fit and the restart planner visit a short list's hosts in the order of the former scan.

## The bound of round 0

The LP over host counts had a column for each type, and took a step over all columns for each host that it added. The cuts cannot tell most of these types apart, so from 500 types on, equal ones share a column.
The ranking of the types for a cut is computed once, and not for each tree. Round 0's certificate for 25,000 hosts takes 0.6 s instead of 4.6.

## The search freed no host

With the time and memory in order, the plans still kept every host. A shard has a small part of the hosts, so it rarely has a second host of a VM's list.
`HostEvacuation` therefore empties hosts of the whole placement by direct moves before the shards start. It runs only where most items have short lists among many types.

| VMs | Hosts before | Hosts now | Bound |
|---|---|---|---|
| 20,000 | 1,232 | 860 | 799 |
| 100,000, lists of five | 6,667 | 4,304 | 3,986 |
| 100,000, lists of three | 25,000 | 18,322 | 15,024 |

All three inputs have random lists. With `--tolerate-failures 1`, the second one still frees no host within a minute. The cause was not examined.
