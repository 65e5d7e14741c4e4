# The second night moved VMs between platforms

- **Found by** a model that tested the refusals of the readers.
- **Symptom.** An arm64 host was closed only because the VM table lacked its rows. On the next night, amd64 VMs moved to it.
  Likewise, VMs that were placed as new ones on Xeon and EPYC hosts later moved between them.
- **Cause.** `next-hosts.csv` dropped the columns that the first night had not needed to check.
- **Fix.** `ClosedHostCells` also covers a host that its count closes, and a host that only its VMs' rows disconnect is checked at once.
  A column whose conflict restricts no VM yet is stored as `platform_cells`, and repeated.
- **Test.** `NextNightTest.platformOfAHostWithUnlistedVmsIsRefusedOnceItHasRows` and `differenceThatDoesNotMatterYetIsCheckedOnLaterNights`;
  `HostComparisonTest.platformOfAHostThatOnlyItsVmsDisconnectIsChecked`.
- **Cost.** One optional field in `instance.json`.
