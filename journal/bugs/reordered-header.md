# A repeated header in another order could be excluded

- **Found by** a model that tested the readers with hand-kept sheets.
- **Symptom.** In two concatenated exports with different column orders, `--exclude name=name` removed the second header, and cpu was read as memory below it.
- **Cause.** Only an identical row was recognized as a header.
- **Fix.** A row of headers in another order is refused before any filter applies.
- **Test.** `HandwrittenTableTest.headerInAnotherOrderIsRefusedEvenIfExcluded`.
- **Cost.** None known.
