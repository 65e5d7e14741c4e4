# A state in the name of a current host was ignored

- **Found by** a model that tested the readers with hand-kept sheets.
- **Symptom.** Without `--hosts`, VMs moved to `esx2 (Not responding)`.
- **Cause.** Only the names of the hosts file were checked for such a suffix.
- **Fix.** Every planned host that may receive VMs is checked.
- **Test.** `HandwrittenTableTest.currentHostThatEndsInAStateIsRefused`.
- **Cost.** A usable `esx2 (standby)` needs `--literal-value`.
