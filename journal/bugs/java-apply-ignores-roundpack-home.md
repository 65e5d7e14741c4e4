# The Java API of `apply` ignored `ROUNDPACK_HOME`

- **Found by** a model that tested release 0.8.0 through its drivers.
- **Symptoms.** A program and the command acted on one platform at once.
- **Cause.** Only the command read the variable.
- **Fix.** `ApplyOptions` has the same default, from `HomeDirectory`.
- **Tests.** `ApplyOptionsTest`.
