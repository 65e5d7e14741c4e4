# A merged caption was refused although it was excluded

- **Found by** a model that tested the latest changes of the input readers.
- **Symptom.** A footer that is merged across a workbook's columns was refused in spite of `--exclude`. 0.3.0 planned the file.
- **Cause.** Every covered cell was marked as unreadable, and the hosts and states of excluded rows are read too.
- **Fix.** In a caption of the VM table, which has no demand, the covered cells are empty, as they are without the merge.
- **Test.** `WorkbookValueTest.mergedCaptionIsAcceptedOnlyIfExcluded`.
- **Cost.** None known.
