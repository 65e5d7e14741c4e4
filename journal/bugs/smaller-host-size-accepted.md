# A smaller host size in the VM table was accepted

- **Found by** a model that tested the fixed input readers with exports.
- **Symptom.** Hosts were overfilled despite `Host CPU count=16` under `cpu=64`, `Host Memory=16GiB` under `memory=1TiB`, or `64` beside `64.0`.
- **Cause.** Every header with `count` was exempt, the stated unit was discarded, and the cells of a host were compared as text.
- **Fix.** A count of CPUs, cores or GPUs is a size. A unit in the cell or the header is used if the capacity has one of the same kind. Cells are compared as quantities.
- **Test.** `MisplacedFactsTest.columnWithASmallerHostIsRefused` and `hostSizeIsComparedInItsStatedUnit`.
- **Cost.** A `Host CPU count` that counts sockets needs `--ignore-column`, as `Host CPUs` does.
