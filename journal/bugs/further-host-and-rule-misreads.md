# Further spellings of capacities, counts and rules were misread

Found by the model that reviewed the fixes to the readers, with about 200 small inputs of its own. Each of these was accepted:

| Input | Effect | Cause and fix |
|---|---|---|
| `Reported memory`, `Available memory`, `64 GB DDR4`, `Allocatable memory` beside `memory` | The host is planned too large | Attributes such as "port" matched inside words, and a description was no number. `UnusedCapacities` matches words and refuses these |
| `GPUs`, `Max IOPS` or `NIC speed` beside the VMs' `gpu`, `iops` or `network` | The capacity is ignored | Only cpu, memory and storage had synonyms |
| A `disk` of 500 beside `--host disk=8` | 500 GB counts as 8 TB | The limit was a factor of 100, although the smaller unit is closer from 32 |
| `Hosted VMs`, or `Running VMs` beside an empty `# VMs` | The host is powered off | `HostVmCounts` reads each column of numbers that mentions VMs and is no limit or ratio |
| `--empty-value '#N/A'` for the VMs' groups | A host's `#N/A` state is on, and its capacity that of `--host` | The option reaches these cells only if the VM table lacks the text, or it is a dash or `none` |
| A check mark under `Do not move`, `disabled` under `vMotion`, `Pinned` above `(yes/no)` | The VM moves | Marks counted as placeholders, and the lower header row replaced the upper |
| `1` and `1.0`, `(web,db)`, `anti_affinity=web,db`, `affinity_group=app[2]` | Groups are split or merged | They are refused as ambiguous |
| `49,152,` before a demand under `--blank-as-zero` | 49 instead of 49,152 | That column counted as never empty |

One fault came from two fixes together. The rules of stopped VMs are read in a second pass, and a group of tags is named after its first row,
so the passes could give one group two names. `UnplannedRules` now translates them. Naming each group by its argument was rejected, because
`verify --input` compares the names with those of stored runs.

Those rules also made `verify --input` reject a run of 0.3.0 whose stopped VMs have groups. A run without host records is now compared
without them.

**Test.** Cases in `HostCapacitiesTest`, `HostStatesTest`, `RuleValueTest` and `NextNightTest`.

**Cost.** A placeholder that both files use for an unknown value must be corrected in the hosts file.

## Found afterwards by a model that tested these fixes

| Input | Effect | Fix |
|---|---|---|
| A host reports 12 VMs, and one row names it | It is powered off | `HostVmCounts.checkCounts` refuses a count that exceeds the rows by more than one. An exact comparison refused a real export of RVTools, so one missing VM stays undetected (`UnlistedVmTest`) |
| `topology.kubernetes.io/zone` or `Pool` in the hosts file | VMs cross it | Such a column is refused if it differs within a cluster |
| `spec.taints`, `accepts_vms`, `HA State`, `Max VMs` | A closed host is filled | They are refused |
| `gpu` in both files, with demands of 0 | `next-hosts.csv` drops it | It is refused like any other demand, until it is planned or ignored |
| A failed formula, or an empty `memory` beside `RAM` | The capacity or count is ignored | A failed formula counts as a number, and an empty cell makes the other columns suspect |
| `VM pinned`, `pin=HOST`, `anti_affinity_web=true` or `=false` | A rule is lost or invented | They are read or refused |
| `VMotion support`, `vSAN Fault Domain Name`, a row `All hosts` | A VM migrates where it cannot, or a total is a host | The columns are refused if they differ, and the row is dropped |
| One row without the trailing comma | A false refusal of all others | The width of the header and most rows is the reference |
| `Days up`, `Inventory No` | A false refusal | They are attributes, and cores have no adjacent unit |

`verify --input` also accepts a run of 0.3.0 that lacks the exact demands.
