# A capacity in an unknown unit or named as a speed was ignored

- **Found by** a model that tested spreadsheets as operators keep them.
- **Symptom.** Hosts were filled to `--host` despite `128 Gb`, `Max disk speed`, `Port speed` or `Memory available to VMs`.
- **Cause.** Text that did not parse was no quantity, and every speed was an attribute.
- **Fix.** Under the header of a resource, a number with any unit counts. So do the speeds of a resource that is one. All are refused until an option settles them.
- **Test.** `HostSheetsTest.columnThatMayRestrictAHostIsRefused`, `capacityThatIsAvailableToVmsIsRefusedBesideTheTotal`.
- **Cost.** None known.
