# Proxmox's CPU usage was planned as cores

- **Found by** a model that tested exports.
- **Symptom.** With `--host cpu=64`, a VM of 8 cores counted as 0.03, with exit status 0.
- **Cause.** Only the hosts file knew that `cpu` beside `maxcpu` is a fraction.
- **Fix.** A VM table with both is refused if `cpu` has only values below 2, and not only 1.
- **Test.** `ColumnEvidenceTest.cpuUsageOfProxmoxIsNoDemand`.
- **Cost.** True demands of that size need `--ignore-column maxcpu`.
