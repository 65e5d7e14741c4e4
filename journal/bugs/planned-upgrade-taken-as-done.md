# A planned upgrade counted as done

- **Found by** a model that tested hosts files.
- **Symptom.** A host with the note `Upgrade 128 GB -> 256 GB next week` was filled to 256 GB.
- **Cause.** The first size of a change counted as an earlier one, unless `planned` or `pending` followed.
- **Fix.** A word for the future, anywhere in the note, ends that exemption. `128 GB -> 256 GB in March` has both readings and still passes, because the column agrees with it.
- **Test.** `ColumnEvidenceTest.cellIsRefusedOnlyIfItRestrictsItsHost`.
- **Cost.** None is known.
