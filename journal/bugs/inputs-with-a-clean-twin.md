# Inputs with a clean twin

Models that tested the readers found these. Each stays open, because a correct input has the same content, and a refusal would reject that too.
`KnownInputIssueTest` shows all but the last, which is `StoredRelease030Test.resumeCorrectsAnInputThatWasMisread`.

| Misread | Clean twin | Rejected fix |
|---|---|---|
| A single agent with an ordinary name | The same bytes, with a VM that may move | None exists |
| One `scan-N` agent on each of three hosts | `etcd-N`, whose three replicas may move | A lower minimum of hosts refuses every service with a replica on each host of a small cluster |
| Merged host cells of the last host, saved as CSV | The same bytes, with new VMs at the end | Refusing one block of empty cells rejects that documented form. Two blocks, or a running state, are refused |
| A column such as `Farm` or `Parent` that divides two hosts with four VMs | `Client` with the same values, which two VMs on each host share by chance in a quarter of such files | Refusing `Parent` rejected exports in which it is the host. Any list of headers misses the next one |
| `assigned_mb` of a stopped VM is memory | The same bytes, in which it is storage | Reading it as memory overfills the twin's hosts with exit status 0. The present reading is safe, and its warning names the resource and the remedy |
| `resume` of a run that an earlier release misread | With `vsan` of 50 or of 0 for the stopped VMs, 0.3.0 writes the same `instance.json` but for the input's hash | The directory has neither the input nor its path. Refusing every earlier run would break the correct ones. `verify --input` finds the difference |
