# A note under `Boot notes` was not read

- **Found by** a model that tested hosts files.
- **Symptom.** `only 64 GB` under `Boot notes` or `Incident` left the host at its listed size, with exit status 0.
- **Cause.** A header with the word of an attribute or a usage exempted its whole column.
- **Fix.** If such a column holds notes or incidents, its restricting texts are checked. Checking every attribute was tried, and refused `Free memory` = `only 40 GB`.
- **Test.** `ColumnEvidenceTest.cellIsRefusedOnlyIfItRestrictsItsHost`.
- **Cost.** None is known.
