# Links, adapters and features of hosts were refused

- **Found by** a model that reviewed the changes of the reader.
- **Symptom.** Unreleased code refused `Storage` = `FC 16Gb`, a count under `NIC` beside `2x10GbE`, and circles under the Japanese header for monitoring.
- **Cause.** The fixes for [capacities in words](capacity-in-words-drops-resource.md) and [flags](maintenance-after-the-first-word.md) took every quantity for a size, every number for a demand, and knew only English features.
- **Fix.** A size of storage must be too large for a link or a cache. One digit under the header of an adapter is a count. Six Japanese words name features.
- **Test.** `SharedResourcesTest.columnWithoutACapacityIsAccepted`, `countOfAdaptersIsNoBandwidth`, `ColumnEvidenceTest.circlesUnderTheHeaderOfAFeatureAreAccepted`.
- **Cost.** Demands of 1 to 9 gigabits under `NIC`, without a unit, are planned only if an option names them.
