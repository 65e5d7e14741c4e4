# New VMs went to another hall or datacenter

- **Found by** a model that tested the readers with hand-kept sheets.
- **Symptom.** VMs of `Tokyo Hall 1` were placed in `Tokyo Hall 2`, those of `Azure` on hosts `On-premises`, and those of Osaka in Tokyo under `Datacenter name` or `DC`.
- **Cause.** Rooms and "on premises" were removed on both sides, and only the plain headers were compared.
- **Fix.** Rooms are compared if both sides name one of a kind. Only a VM's "on premises" matches every site. A cluster's header with an affix is compared as `Location` is, and `next-hosts.csv` repeats it.
- **Test.** `NewVmSiteTest`.
- **Cost.** A new VM of `Tokyo` needs `--ignore-column` if the hosts are only `On-premises`.
