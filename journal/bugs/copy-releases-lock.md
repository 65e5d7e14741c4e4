# Copying the output directory released its lock

- **Found by** a model that tested the Java API.
- **Cause.** A process loses a POSIX lock when it closes any descriptor of the file, as an application's backup of the directory does. Java 17 offers no other kind of lock.
- **Fix.** `.lock` holds its owner's process id, and the directory also counts as locked while that process has this very file open. A copy, a dead owner and a reused id fail that test.
- **Rejected.** Locking again after each call of the listener, which leaves a gap and misses other threads.
- **Test.** `DirectoryOwnershipTest.aDirectoryStaysLockedWhileItsOwnerCopiesIt`.
- **Cost.** None. Other machines and PID namespaces still see only the POSIX lock; between two such writers, the store's epoch decides.
