# Workbooks with a harmless sheet of hosts were refused

- **Found by** a model that tested the readers with workbooks and hand-written tables.
- **Symptom.** Exit status 2 for sockets or usage under `CPU`, a `--host` that counts threads, Gbps beside Mbps, boot disks, the sums of each host's VMs, a sheet of templates or decommissioned VMs, a closed change or a maintenance contract. No release had this bug.
- **Cause.** Any difference between the hosts in a column was a contradiction, and so was any mention of maintenance.
- **Fix.** `UnreadHostSizes` prefers a column of threads, skips sockets, loads and storage of under a tenth of `--host`, and accepts a `--host` that fits the smallest host in threads or in the next unit. Closed changes and sheets of contracts show no state. A sheet named for VMs that do not run counts only under the headers of the sheet that is read.
- **Test.** `UnreadHostsSheetTest`.
- **Cost.** With 32 and 48 cores, `--host cpu=64` is trusted even if the hosts have one thread for each core.
