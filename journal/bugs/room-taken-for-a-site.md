# A room was taken for a site

Found by a model that tested the readers' latest fixes, before their release.

- **Symptom.** New VMs in `Tokyo` were refused beside hosts in `Room 2 Rack 3`.
- **Cause.** Every word but the rack counted as a site.
- **Fix.** Rooms, floors, cages and `On-Prem` name no site. A `Location` of VMs such as `Production/Web` still needs `--ignore-column`.
- **Test.** `ExemptionLimitsTest`.
