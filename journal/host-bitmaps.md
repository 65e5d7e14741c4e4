# Sets of nearly all hosts

A group member outside the placement bars its partners from one host or one failure domain. The model knows only the hosts that a VM may use, so
[each partner had a list of almost all names](bugs/fixed-partners-list-all-hosts.md).

## Options

Only the last was built. The sizes of the others are computed for 8,000 partners on 10,000 hosts.

| Option | Result |
|---|---|
| Drop the hosts that are off if no plan needs them | It needs a new proof rule for both bounds, and does nothing for failure domains |
| Share equal lists | 2,000 distinct lists still have 20 million names |
| List the excluded hosts | With three racks, each list has a third of the hosts: 27 million names. Every reader of `allowed_hosts` needs a second rule |
| One shared bitmap for each distinct set | 1,250 bytes each. It is a `Set<String>`, so the verifier and `apply` check what they checked before |

A set of at most 64 hosts and a user's own list remain lists. So the files of small clusters and those of 0.8.0 are unchanged.

## Measurements

96,000 running VMs on 8,000 hosts, 8,000 affected VMs, a heap of 2 GiB and a deadline of 60 s. One run each, with two workers on a shared machine.

| Affected VMs | Exit status | Time | `instance.json` | `run.pb` |
|---|---|---|---|---|
| Partners of stopped VMs on 2,000 hosts that are off, before | 1, out of memory | 120 s | 689 MB | 700 MB |
| The same, with bitmaps | 0 | 55 s | 21 MiB | 31 MiB |
| Partners of VMs on 667 disconnected hosts | 0 | 45 s | 17 MiB | 20 MiB |
| Stopped VMs on hosts that their label bars | 0 | 54 s | 25 MiB | 28 MiB |
| Partners of stopped VMs on 8,000 hosts that are off | 1, out of memory | 50 s | 49 MiB | 173 MiB |

The last row has 8,000 host types and 8,000 restrictions, and the problem's record listed the types of each restriction. Since those are bitmaps too, `run.pb` has 60 MiB and the heap suffices.
With a deadline of 90 s on a machine that was overloaded, that run ended after 86 s with exit status 5, because the moves were not searched.

## Costs

The size is still the product of distinct sets and hosts, at one bit each, and each distinct set takes a few passes over the hosts.
A user's own checker must resolve `host_sets`. The stopped VMs of a new plan of `apply` still list their hosts beside an immovable spread partner.
