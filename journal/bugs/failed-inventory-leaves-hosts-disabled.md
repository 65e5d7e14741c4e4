# A failed inventory left hosts disabled

- **Found by** a model that read the code of release 0.8.0.
- **Symptoms.** A malformed `running-migrations.csv` ended `apply` at once, and a failing program enabled the hosts after six inventories instead of two.
- **Cause.** The parser's unchecked exception passed the loop, which also enabled hosts only after a refusal of the reader.
- **Fix.** Every unusable inventory takes one path.
- **Tests.** `CommandDriverTest.theInventoryMayListRunningMigrations` and `InventoryConditionsTest.aDisabledHostIsEnabledAfterTwoFailedInventories`.
