# Real host sizes and rules in the model

**Problem.** A mixed cluster was planned as its smallest host. An estate that runs on 122 hosts was told "183 hosts: proven optimal". Labels, allowed hosts
and hosts that must stay on could not be stated, and overcommit let a VM of 12 vCPUs move to a host of 8 cores.

**Design.** `Workload` reduces all of these to one `HostSupply`. `HostSizes` gives each host its resources, `HostRestrictions` gives each distinct rule a bit set of hosts,
and `HostTypes` refines the classes of equal capacities by those sets, in time that is linear in their sizes. One class is the old instance with the old records.
`HostTypesTest` compares the optimum of the instance with the enumeration of named assignments.

With peak CPU demands and licences as labels, the same estate (seed 1) gets 112 hosts with a bound of 112, in 5.7 s with 4 workers. One of its four clusters lacks a host,
because its peaks do not fit its 40 hosts within the headroom.

## Options

These were decided by argument, and only the chosen ones were built.

| Question | Options | Choice |
|---|---|---|
| The size of an added host | The smallest host; the largest usable capacities; a further type with the largest agents | The largest usable capacities. Every old certificate is then a relaxation, and a placement always exists. A further type would keep exit status 0 for an input without a hosts file whose agents differ, but gives two kinds of added host that names cannot tell apart. So wherever hosts differ, an added host is missing (status 7) |
| Which resources one VM must fit physically | All; those named like CPUs or memory; by declared kind | By kind, and any resource without one. Thin storage may exceed a disk, and a name is a guess |
| Pins | A type for each pinned host; the host's type and the old conflict group | The latter, which keeps identical hosts with pins on the fast path |
| A resource that no VM needs | Splits types; does not | It does not. Otherwise one unused GPU would take a cluster off the fast path |
| An anti-affinity group that exceeds its hosts | Always refuse; refuse if rules cause it | The latter, by a matching of the restricted members. Without rules, any added host helps, and status 7 says how many |
| Stored runs on unequal hosts | Limit their bound to one for any size; keep their caveat | They keep the one size and the caveat, because their ledgers prove that instance, and their files state that bound. `format_version` 1 of `instance.json` means one size |

## Storage for stopped VMs

A VM without a target was tested for storage at the time of its row, so the order of the rows decided between exit status 0 and 9. A second test after all rows
had been [tried and undone](bugs/missing-storage-judged-too-early.md), because the other rows take storage that they need not.

Now the judgement is made once, from the complete targets: the VMs without one must fit together into what is left. The search for targets knows this goal, and reserves
storage for such VMs on hosts that their groups deny. The strategies only propose.

- **Wrong guess.** A search that merely reserves that storage seemed enough. But a VM whose reservation is released can then get a real target in another VM's
  reserved storage. The search now accepts only assignments in which no such VM has a target. `StoppedVmStorageTest` compares 1,000 seeded cases in both orders with an enumeration.
- **The old test was wrong.** The expected failure had no hosts file, so its stopped rows named no planned host and were dropped. With one, 0.7.0 gives 9 and 0 for the two orders.
- **Limit.** It is bin packing, so the search is bounded. Beyond its limit the order can still turn status 0 into 9, but status 0 always has a constructed assignment.
- Results now store the actions, so a change of the search no longer needs a flag for old runs. The strategy of releases up to 0.5.0 is deleted.
