# A master wrote `revocations/` to a directory that it then refused

- **Found by** a model that read the code against the promise that such a start changes nothing.
- **Cause.** The credentials are read before the data directory is opened, and stored their revocations at once.
- **Fix.** They store them only once the master has locked the directory and checked whose it is.
- **Test.** `SharedRevocationTest.masterWritesNoRevocationToADirectoryThatItRefuses`.
