# CloudStack's lost hosts and system VMs received VMs

- **Found by** a model that tested inventories; the host above the header by one that tested spreadsheets.
- **Symptom.** VMs moved to a host in `Alert` and into a `SecondaryStorageVM`, with exit status 0. An idle host above the header was omitted.
- **Cause.** `Alert` is only an alarm in vSphere, and `listHosts` has more than hosts. Rows above a header were taken for titles.
- **Fix.** Beside `resourcestate`, `Alert` is disconnected. The types of CloudStack's services are dropped. A name above the header that is numbered like a listed host is refused.
- **Test.** `HostSheetsTest.listOfCloudStackHasLostHostsAndSystemVms`, `hostAboveTheHeaderIsRefused`.
- **Cost.** None.
