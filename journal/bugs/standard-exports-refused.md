# Unedited exports were refused

- **Found by** a model that tested real exports against the fixed input readers.
- **Symptom.** Exports of PowerCLI, Proxmox, Nutanix and RVTools that 0.3.0 planned were refused, as were sheets with a column `No.`.
- **Cause.** The new checks for unused capacities took type names of lists, the root file system of a Proxmox node, row numbers and measured traffic for resources, and the racks of vSAN for sites.
- **Fix.** A type name may be a quantity only under the header of a resource. The other columns are recognized. A cluster with three or more vSAN fault domains is not stretched.
- **Test.** `HostCapacitiesTest.capacityComesFromTheColumnOfItsOwnQuantity` and `HostStatesTest.threeVsanFaultDomainsOfAClusterAreNoSites`.
- **Cost.** None.
