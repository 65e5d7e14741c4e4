# The journal of `apply` stored a program's password

- **Found by** a model that read the records of release 0.8.0.
- **Symptoms.** A failing program printed its login, which went into the journal, the result and the report.
- **Cause.** The end of the output was stored as it was.
- **Fix.** The command driver replaces the environment's credentials and the marked ones before it cuts the output.
- **Tests.** `CredentialsTest`, `ApplyCommandTest.theOutputDirectoryStoresNoPasswordThatAProgramPrints`.
