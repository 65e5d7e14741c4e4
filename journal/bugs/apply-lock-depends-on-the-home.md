# Two copies of `apply` with different homes acted at once

- **Found by** a model that read the records of release 0.8.0.
- **Symptoms.** The nightly service and an operator's own command both moved VMs.
- **Cause.** The platform's only lock was in `ROUNDPACK_HOME`.
- **Fix.** A second lock that all users of the machine share. See [apply-limits.md](../apply-limits.md).
- **Tests.** `PlatformLockTest`.
- **Cost.** `apply` needs a writable `/dev/shm`.
