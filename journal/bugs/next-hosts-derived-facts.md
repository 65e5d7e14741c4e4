# `next-hosts.csv` had the planner's sizes and states

Found by a model that tested the plans. Further cases came from the review of suspected faults. A host without GPUs got four, a small host
in maintenance lost its size, and the next plans overloaded both. A host that excluded rows overloaded once stayed `disconnected`. The same
options could not read the file back with `--include cluster=prod` in two datacenters, or with `--encoding`.

**Cause.** The file was derived from the workload, whose hosts are the planner's: capped by `--host`, raised to the planned size, closed for
the night, and in a cluster with a qualified name.

**Fix.** The input's source keeps a `HostRecord` for each host, with the state, cells and location that were read. `NextHostsCsv` writes
those, and changes only the state that the plan changes. A host that reports VMs which the table lacks keeps its count, so it is closed
again for as long as that lasts. An invalid cell of a closed host becomes `unknown`, which is refused once the host returns. Under
`--encoding` the file has a byte order mark. A stored run has no records, and its file is derived as before, so it still verifies.

**Test.** `NextNightTest`. `HostsAfterPlanTest` and `PlanChoiceTest` asserted the empty cells, and now assert the sizes.

**Not done.** Writing `on` without the count would have let the next truncated export power off the host.

**Cost.** The field `source.host_records` in `instance.json`. A capacity that equals `--host` is repeated, so raising `--host` alone does
not enlarge a listed host.
