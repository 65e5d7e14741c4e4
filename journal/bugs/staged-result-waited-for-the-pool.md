# A staged result waited for the result that it replaced

- **Found by** a model that tested deadlines.
- **Symptom.** 11,480 VMs on as many hosts with `--overcommit` were 7 to 13 s late on two cores, although a result was staged in time.
- **Cause.** The staged result needed a new report for its stop reason, and queued it in the pool that the abandoned result still occupied. That one spent 10 s on testing each VM against each host that is too small for it.
- **Fix.** The publishing thread formats that report, and the audit tests one host of each size.
- **Tests.** `ResultFilesTest.theReportOfARestatedResultNeedsNoOtherThread`. No test bounds the time of the audit.
