# A cluster that 0.8.0 had refused kept `apply` from continuing the others

- **Found by** a model that ran random upgrades.
- **Symptoms.** The exit status was 1, and a host of another cluster stayed disabled.
- **Cause.** The audit now expects another outcome for that cluster, and one failed audit ended the command.
- **Fix.** Once the journal has begun other clusters, a failed audit refuses only its own, and all that have not begun.
- **Tests.** `BegunFleetTest.aClusterThatFailsItsVerificationStopsTheOthersOnlyIfItWasBegun`.
