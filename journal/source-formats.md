# Source formats: RVTools and next-hosts.csv

## Problem

Release 0.7.0 read about a dozen of the 160 columns of an RVTools export, and searched the rest for hints. Five workbooks with a public
export's columns each gave a plan that vSphere forbids, with exit status 0: an Ice Lake VM on a Skylake host, hardware version 21 on ESXi
7.0.3, two VMs with 24 dedicated cores each on 32 cores, 310 GiB of reservations on 256 GiB, and a VM wider than its target. Once every
column must be declared, a format has to say for each standard column whether it restricts a move, and how.

## How a restriction reaches the solver

| Option | Result |
|---|---|
| Pin every VM that has a restriction | Safe, but in a cluster without EVC every running VM has a minimum mode, so nothing could move. Kept for devices, where no other host is known to work |
| Labels, such as `evc=icelake` | Modes and versions are ordered, so each host would need a label for every lower one. They would also appear in the report as if the user had declared them |
| **Allowed hosts, computed for each VM** | Chosen. One mechanism covers modes, versions, vendors, datastores and networks. A VM that may run anywhere gets no restriction, so equal hosts stay one type |
| Reservations as pins | Safe, since no host gains a reservation, but one reserved VM on each host ends all consolidation. Kept for hosts without a frequency |
| **Reservations as resources without overcommit** | Chosen. They are added only if they can bind, so the usual export keeps two resources |

A VM with dedicated cores first had a resource in which other VMs needed nothing. That lets a host whose cores are all dedicated run
further VMs, so the resource now weighs a dedicated vCPU by the overcommit factor and every other by 1.

The allowed hosts are computed after the clusters are resolved. Appending an `allowed_hosts` column before binding was the first design.
It needs the clusters twice, and a host's name must survive a list in a cell.

## What an export does not state

The three public exports have empty cells under `ESX Version`, `Max EVC` and `Path`, and hardware versions from 7 to 21.

- Taking the VMs that a host runs as the only evidence of its release restricts these clusters, although nothing shows that their hosts
  differ. So versions restrict only if some host of the cluster states its release.
- A VM's EVC mode follows from its host, so different modes do show different hosts. There, the running VMs are the evidence.
- A datastore that vDatastore does not list may be local. It is known only on the hosts whose VMs use it.
- `Direct Path IO` in vNetwork looks like passthrough, and was first meant to pin. Two public readers of the format take it for the flag that
  permits passthrough on VMXNET3, which is on by default. It pins only with another adapter. No vCenter was available to confirm any rule.

An unread vHost sheet was first to be refused like any other sheet. The next night, with `--hosts next-hosts.csv`, would then need another
option, and that option would drop the sheet's maintenance flags. The sheet is now always read, and joined with the hosts file by name.

## Results

With `--overcommit cpu=6`, the three public exports give the same totals as in 0.7.0: 1, 5 and 5 hosts with 19, 31 and 27 moves. The five
workbooks give plans that keep their rule. A generated export with 3,840 VMs in nine sheets, four clusters of 48 hosts and two CPU
generations, local datastores and reservations is planned and proven in 8.6 s on a shared machine.

## next-hosts.csv

| Option | Result |
|---|---|
| Canonical headers only | Fails if the inventory uses a canonical header otherwise, as Proxmox does with `cpu` |
| A copy of the inventory with new states | Has no row for an added host, and repeats counts that the plan outdates |
| **The declared headers, with canonical states** | Chosen. The reader drops the declarations whose column is absent, and those that would change a canonical state or hide a capacity |

`verify` compares the file byte for byte, so a run of 0.7.0 or earlier keeps its form, including a header that is written twice. Such a run
does not record which columns it copied to an added host. Copying all of them failed `verify` on a stored run with two CPU vendors, so that
host may have any cell of another host of its cluster, or none.
