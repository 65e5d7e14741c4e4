# A host's totals showed a missing VM, and were not read

- **Found by** a model that fixed the comparison of VM counts.
- **Symptom.** `VM Count` = 2 passed with one running and one stopped row, although `Total VMs` = 3 or `vCPUs Used` showed a further running VM. So did a host
  with `vCPUs Used` and no row.
- **Cause.** Only one count was compared.
- **Fix.** Below a total of VMs, stopped rows explain a count only if the rows reach that total. A total of vCPUs is compared with the rows where no count decides.
  It may include reservations, so it must first be exact on half of the hosts.
- **Test.** `UnlistedVmsTest.totalOfVcpusThatIsExactOnOtherHostsShowsAnUnlistedVm` and `hostWithUnlistedVmsIsRefused`.
- **Cost.** An export without the templates that the total counts needs `--hosts-ignore-column` if its count includes stopped VMs.
- **No fix is possible** without such a column. The files of `UnlistedVmTest.stoppedRowDoesNotHideAnUnlistedVm` are, byte for byte, the complete export of a site whose count
  includes its stopped VM, as OpenStack's does. Refusing them would refuse every such export.
