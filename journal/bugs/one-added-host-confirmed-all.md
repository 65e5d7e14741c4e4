# A VM on one added host confirmed all of them

- **Found by** a model that read the hosts reader.
- **Symptom.** A plan added `new-1` and `new-2`, and only `new-1` was installed. The next night took both for existing hosts.
- **Cause.** `AddedHosts` assumed that a plan is executed entirely or not at all.
- **Fix.** Each added host with a provisional name needs a VM of its own.
- **Test.** `NextNightTest.vmOnOneAddedHostDoesNotConfirmAnother`.
- **Cost.** An added spare needed its real name, or `keep`, until [a later fix](added-spare-refused.md).
