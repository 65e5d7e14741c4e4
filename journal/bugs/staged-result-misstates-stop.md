# A staged result hid a cancellation, and stated the whole deadline as its wall time

- **Found by** a model that tried to break the staged result.
- **Symptom.** A cancelled run had the stop `deadline`.
- **Cause.** The stop and the wall time were fixed when the result was staged.
- **Fix.** The publication restates both. It reuses the checked plan and the tables.
- **Test.** `StagedResultTest.theStagedResultReplacesOnlyOneThatWouldBeLate`.
