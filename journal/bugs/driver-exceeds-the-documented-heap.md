# The driver of a file with short rows exceeded the documented heap

- **Found by** a model that submitted [the largest documented inputs](definition-exceeds-one-message.md).
- **Symptom.** The run ended as `failed` on masters with 48 times the CSV file as their heap. 100,000 VMs in 2.3 MiB allow a driver 54.6 MiB, and it needed over 140.
- **Cause.** A driver kept each item and each VM as a protobuf object, and copied their arrays into five further structures.
- **Fix.** It decodes items and VMs one at a time (`DecodedProblem`, `DecodedMigration`), and the structures share the instance's arrays.
- **Test.** `DriverHeapTest`, whose trial was an expected failure. `SharedProblemTest` and `ItemTypesTest` compare the new code with plain decoding and grouping.
- **Cost.** Two accessors of `Instance` return arrays that callers must not modify. The checker inside a driver reads the solver's instance. `verify` still decodes its own.

A class histogram at the first job had 137 MB for those 100,000 VMs. The shares are counted from its object sizes:

| Retained | Before, MB | Change |
|---|---|---|
| `VmRecord` with its lists, whose arrays have room for ten values | 29 | Removed |
| `ItemRecord`, likewise | 27 | Removed. A shard's items are written from the instance |
| `RootTypes`: a boxed list for each type, and copied rows | 16 | One array with offsets, and shared rows |
| `RunningVm` and `MigrationInstance` | 17 | Shared rows where they equal the item's |
| The checker's instance and table of types | 14 | The shared instance. The table is built only for a certificate that reads it |
| The spec, twice, and the JVM's own byte arrays | 13 | None |

That left 41 MiB, but temporary objects still set the peak. Each step below exposed the next:

| Step | Least heap that passed, MiB |
|---|---|
| The retained objects above, except the checker's table | 55 |
| No list for each unit in `MoveBound`, and no map entry for each type in `RootTypes` | Over 54: the checker's map was as large |
| The checker's table on demand | 50 |
| Round 0 before the refinement is decoded | 48. The peak is now the record of one shard |

Three alternating runs to the first job, on five cores of a busy machine. The job and round 0 had equal hashes before and after:

| Input | Retained, MiB | Seconds | CPU seconds |
|---|---|---|---|
| 100,000 VMs, two resources | 130 to 39 | 3.1-3.3 to 1.9-2.1 | 7.0-8.7 to 5.5-6.1 |
| 250,000 VMs, five resources | 347 to 96 | 4.5-6.5 to 3.2-3.6 | 12.3-13.7 to 7.7-8.3 |

Whole runs of 600 VMs with a window or a tolerated failure, and of 22,000 with labels and affinity groups, had equal tasks and manifests too.

**Rejected.** Decoding the migration phase on demand. The trial would pass, and the run would fail later.

**Still open.** The merge of a migration pass orders all moves on the driver. On one real master, 250,000 VMs in 6.0 MiB with 130,000 moves were searched to
optimality with the manual's 289 MiB, and then failed in the first migration round. With 450 MiB they were solved, fetched and verified.
A replay of recorded task results for 100,000 VMs failed in that merge with 84 MiB and passed with 96, against 47 retained before it.
It ran out in the decoding of the tasks' plans and prices, then in `HeadroomBalancer`, and last in `MoveSequencer`, which has objects for each moved VM.
So no single structure stands in the way. The ordering would have to become a task, which changes the rounds. The second test of `DriverHeapTest` shows it.

The test first ran its trial on the tests' class path of 116 entries, and failed in the full suite, where the installation's jars precede those: their indexes took the margin. It now uses
the installation's jars alone, with the same limit of 54.6 MiB. The trial needs 48 MiB there, and 52 MiB with the class archive, which the test leaves out.
