# A damaged header on a full disk reported a readable run as lost

Found by a model that tested the repair of headers. No release had this fault.

- **Symptom.** `cluster status` listed a run without an intact copy, although `fetch` worked.
- **Cause.** The repair failed for lack of space, and that counted as a failed read.
- **Fix.** The pack stays readable, and the repair waits for free space.
- **Test.** `PackStoreTest.packWithADamagedHeaderStaysReadableUntilAFullDiskHasSpace`, which failed before.
