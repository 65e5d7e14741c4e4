# An IP address was taken for a capacity

- **Found by** a model that tested ordinary nightly inputs.
- **Symptom.** A column of both files with `192.168.100.21` or a netmask was refused.
- **Cause.** Each point before three digits was removed as a separator of thousands.
- **Fix.** A valid address is no quantity.
- **Test.** `HostDescriptionsTest.columnOfBothFilesIsJudgedByItsValues`.
- **Cost.** None is known.
