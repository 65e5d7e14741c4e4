# A migration round that lost tasks could not be made up for

- **Found by** a model that tested Slurm runs under faults.
- **Symptom.** A node was lost in a migration round. Every later `resume` of that tight night ended as `optimal` with exit status 5, and advised another `resume`.
- **Cause.** The driver counted the round as completed and finished the phase, whereas `MigrationPhase` called the phase incomplete because of that round.
- **Fix.** Such a round is repeated, like one that was shortened. At first it counted after three repetitions, which [kept the fault](fourth-partial-round-is-final.md).
  A phase that an earlier release has finished stays as it is.
- **Test.** `RefinementTest.roundThatLosesATaskIsRepeated`.
- **Cost.** One more round after such a fault. The code version changes.
