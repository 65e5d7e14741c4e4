# Cores per socket under a longer header were planned as the total

- **Found by** a model that tested the readers with workbooks and hand-written tables.
- **Symptom.** With `--column cpu=cpu_cores` beside `cpu_sockets`, or `num_vcpus_per_socket` beside `num_sockets`, one host of 64 got 156 vCPUs.
- **Cause.** The planned header had to be exactly `cores` or `cores per socket`.
- **Fix.** Any header of cores or vCPUs per socket counts, and so does one of cores whose prefix the sockets have too.
- **Test.** `ColumnEvidenceTest`.
- **Cost.** A total under `CPU Cores` beside `CPU Sockets` needs `--ignore-column`.
