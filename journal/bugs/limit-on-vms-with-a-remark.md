# Two forms of a limit on VMs were lost

- **Found by** a model that tested the columns of both files.
- **Symptom.** `Max VMs (licence)`, and the first of two columns `PODS`, were exceeded with exit status 0.
- **Cause.** The remark was part of the header, and the cells are stored by header.
- **Fix.** The remark is removed unless it is a unit or a resource, and limits that differ under one header are refused. `verify --input` skips a limit that its run did not store, so earlier runs still match.
- **Test.** `SharedResourcesTest.limitOnVmsIsNotLost`, `inputMatchesARunThatStoredNoLimit`.
- **Cost.** None is known.
