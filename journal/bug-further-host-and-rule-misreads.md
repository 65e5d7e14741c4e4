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
