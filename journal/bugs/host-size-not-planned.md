# A size column under an unknown header was ignored

Found by a model that tested the input. Hosts with `mem_gb`, `LogicalProcessorCount` or `local_gb`, or with `RAM` in both files, were filled
to 134 of 64 memory, with exit status 0.

**Cause.** Unused columns were checked only for a resource that `--host` named, and only against a list of headers that may be a size.

**Fix.** `UnusedCapacities` reverses the default. Where a planned resource has no column, or the VM table has demands that are not planned,
a column of numbers is refused unless its header or unit shows that it is something else. A column that both files have is refused also
beside `--host`.

**Test.** `HostCapacitiesTest.columnThatMayBeACapacityIsRefusedUntilAnOptionSettlesIt`. The accepted twins are in
`capacityComesFromTheColumnOfItsOwnQuantity`.

**Not done.** Planning a shared `disk` or `gpu` beside `--host` without a word would change the plans of sites that leave it out on purpose.

**Cost.** An unrelated column of numbers under an unknown header can be refused while a capacity is missing. In case of doubt the VM table
is read twice.
