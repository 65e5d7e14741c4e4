# The build skipped most tests of the replicated store

- **Found by** a model that added a test.
- **Symptom.** A new test of backups was neither compiled nor run. Only 6 of the module's test classes were.
- **Cause.** The module lists its test sources by a pattern, because it also compiles `RunStoreContract`. The pattern did not match the packages into which the classes were moved before release 0.8.0.
- **Fix.** The pattern includes the subpackages.
- **Test.** The module's test report names them again.
