# A command could overwrite settings that another one had just stored

- **Found by** a model that read the clients' code.
- **Cause.** `resume` and `fetch` read `run.pb` before they took the lock, and wrote it afterwards.
- **Fix.** `OutputDirectory.openRun` compares the file under the lock, and refuses if it has changed.
- **Test.** `DirectoryOwnershipTest.aCommandThatReadItsSettingsBeforeAnotherOneChangedThemIsRefused`.
- **Cost.** The later command must be repeated.
