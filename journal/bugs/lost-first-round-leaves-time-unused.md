# A large run without a result ended with a third of its time unused

- **Found by** a model that tested the staged result.
- **Symptom.** 100,000 VMs on two cores ended with status 5 after 24 of 36 s.
- **Cause.** The reserve was that of a searched plan, although no round had one. The staged result was already the last.
- **Fix.** While the staged result has status 5, the search has [overtime](../../docs/design/rounds.md#the-deadline) until a fifth of the time remains.
- **Test.** `StagedResultTest.aLargeRunWhoseFirstRoundIsLostUsesThreeQuartersOfItsTime` and `FirstResultTest.aRunWithoutAResultUsesItsOvertime`.
