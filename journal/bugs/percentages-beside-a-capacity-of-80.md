# Percentages were fractions beside a capacity of 80

- **Found by** a model that tested the columns of both files.
- **Symptom.** Eight cells of 40% went to one host under `--host load=80`.
- **Cause.** Only a multiple of 100 counted as a capacity in percent.
- **Fix.** Any capacity from 10 does, if no cell exceeds 100%, most would fit it, and their sum would not.
- **Test.** `WorkbookTest.percentagesAreRefusedIfTheyWouldFillACapacityInPercent`.
- **Cost.** Shares of a core, all at most 100%, must be formatted as numbers.
