# Unattended plans on exports that the readers had not seen

68 new inputs (model-written, in the layouts of virsh, OpenStack, Azure, Hyper-V, Xen, Kubernetes, Nomad, Proxmox, CloudStack and RVTools)
went through `solve`. A separate script replayed each plan with exit status 0 against the raw rows. Besides the stopped VMs below, 12 did harm.

| Fault | Inputs | Change |
|---|---|---|
| An excluded VM on `esx04.corp.local` did not keep `esx04` on | 1 | Refused |
| Per-host VMs of other vendors moved | 3 | One more known name; three or more VMs of one pattern that are named after their hosts are refused |
| `spec.unschedulable`, `Wartungsmodus` or a note did not close a host | 3 | The first is read, the others are refused |
| A host's memory under another header was ignored | 3 | Two more headers; any other column of quantities that is named for memory is refused |
| `Host State` in the VM table was ignored | 1 | Read |
| `_x000D_` in a CSV file split a group | 1 | Refused as a second spelling |

A test of every unused flag in a hosts file was put off, because vHost has flags that differ between usable hosts. In the three real exports
only `HT Active` does, so the test now exists, and exempts headers that name a feature. A list of harmless headers fails safely: an
omission costs a refusal, where an omission from a list of harmful ones cost a move onto a closed host.

## Stopped VMs on a host that is powered off

| Option | Consequence |
|---|---|
| `power_off`, a warning and `unplanned.csv` | A script that reads `hosts.csv` and the exit status strands them |
| Another exit status whenever one must move | Two of the three real exports would fail every night, although their moves are safe |
| Another action for that host | An old script leaves it on, which costs only power. Chosen |

Only a VM without any target changes the exit status. inventory.md covers the storage of a host that stays on.

## Thirds

Three VMs of 33.333... (27 decimals) were rounded up and needed two hosts of 100.

| Option | Consequence |
|---|---|
| A scale that is a multiple of 21 | Quantities are no longer finite decimals, which both checkers and the report assume |
| Round down if the demands are multiples of one fraction, and an integer test shows that no overfull set fits | No new scale and no new proof rule. Chosen; `ExactDemands.fitFractions` has the argument |

A demand just above its fraction, such as 66.666...67, is still rounded up, and the answer is then true but may be `unknown`.

## A deleted run whose solve was killed

If `solve` dies between the cluster's answer and the file `submitted`, `resume` cannot tell a deleted run from one that never arrived.
Writing the file before the call would instead make `resume` refuse a run that never arrived, which one kill causes, and not a kill and a
deletion. At first `delete DIR` wrote the file, which left deletion by id or age open. The client's state is the same in both cases, so only the
masters can tell them apart. They now keep the last 50,000 deleted ids, about 1.3 MB of a snapshot, and the leader checks a submission against them.
No command of the log reads them, because a log of 0.2.0 can hold the recreation of a deleted run and must replay as it did.

## A second set of exports

74 further inputs (model-written, from memory of PowerCLI, Hyper-V, SCVMM, Proxmox, OpenStack, Nutanix, oVirt, XCP-ng and vSphere in four
other languages) went through the reader. These kinds were misread without a message:

| Fault | Change |
|---|---|
| A host row with the value `node`, as in Proxmox's `type`, was taken for the header, so the hosts above it were lost | A later row replaces a complete header only if it has more fields |
| Hosts that are named only in their first row made the other VMs new ones, which a power-off strands | Refused if no host is named twice |
| Host states in other languages, in the host's name, or in the VM table | Three languages are read, and the rest is refused |
| Cores or storage of a host under another header | Refused, as memory was |
| Agents and controllers by a flag, Xen's control domain, `(orphaned)` and `(secondary)` in a name | Read |
| VM states in Japanese and Russian; passthrough devices, placement policies and possible owners | Refused |
| A stopped VM's storage counted as 0 if it was unreadable, or under `ProvisionedSpaceGB` | Refused; read |

Still missed: a host's size that only the VM table gives, a row such as `Host capacity` that is no sum, and a single agent with an unknown name.

Of 31 clean files that were written to provoke these tests, the first version refused 7. One still is: a datastore that follows the hosts.
Three were fixed only by exempting their headers, so another harmless flag of a hosts file still costs an `--ignore-column`.

75 random exports (RVTools workbooks, and PowerCLI files in two locales) with unequal hosts, states, agents, excluded and stopped rows and
tight storage then went through `solve` and `verify --input`. A separate script replayed the 61 with exit status 0 from `migrations.csv` and
`hosts.csv` alone, and found no overload, joined pair or stranded VM. The other 14 had status 9.
