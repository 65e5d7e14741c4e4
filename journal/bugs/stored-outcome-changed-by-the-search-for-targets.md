# `resume` exited with 0 beside files that said `storage_missing`

Found by a model that tested the [search for targets](storage-missing-depends-on-row-order.md). No release had this fault.

- **Symptom.** `verify` rejected a `storage_missing` result of 0.3.0 to 0.5.0. `resume` kept its files and exited with 0.
- **Cause.** The actions of stopped VMs are not stored. The new search derived other ones than the files had.
- **Fix.** `source.searches_relocations` in `instance.json` enables the search. A run without it keeps its actions, unless they may be executed and [overfill a host](early-relocations-overfill-a-host.md).
- **Test.** `StoredRelease050Test.aRunThatLacksStorageVerifiesAndKeepsItsOutcome`, which failed before.
- **Second case.** A `hosts_missing` result got other targets too, and so another `absorbed_failures`, which `verify` rejected. It now keeps them: `aRunThatLacksHostsKeepsItsTargetsAndVerifies`.
