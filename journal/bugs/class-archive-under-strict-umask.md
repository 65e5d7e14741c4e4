# A class archive under a strict umask stopped other users' commands

**Found by** a model that tested the release archive.

**How it showed.** After root had run `bin/create-class-archive` with umask 027, every command of the service user exited with 1.

**Cause.** The archive's files took the umask, and a failed read of `classes.home` ended the launch script.

**Fix.** The files take the permissions of the installation's jar, and the launch script uses only an archive that it can read.

**Test.** `JvmEnvironmentTest.theClassArchiveIsAsReadableAsTheInstallationAndNeverRequired`.
