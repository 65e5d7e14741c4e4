# A huge text in a workbook exhausted the heap

- **Found by** a model that tested the input readers.
- **Symptom.** One string of 400 MiB gave exit status 1 with a heap of 1 GiB, instead of 2.
- **Cause.** The library copies a text before the limit is checked.
- **Fix.** `WorkbookParts` first scans each part above 64 MiB for a text of that length.
- **Test.** `WorkbookValueTest.hugeSharedStringIsRefusedBeforeItIsLoaded`.
- **Cost.** Such parts are decompressed once more for each read. Many shorter texts can still fill a small heap.
