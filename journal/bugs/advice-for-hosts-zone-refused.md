# The advice for a dividing column of the hosts file was refused

- **Found by** a model that tested the fixed input readers with exports.
- **Symptom.** The refusal of a `Zone` in `--hosts` advised `--include`, which failed. Beside a `cluster` column, two refusals advised each other's column.
- **Cause.** The message reused the advice for the VM table. A filter requires its column there, and only one column can be the cluster.
- **Fix.** Without clusters, the advice is to select the column as the cluster. With them, it is to give each part its own cluster name.
- **Test.** `HostColumnsTest.adviceForADividingColumnOfTheHostsCanBeFollowed`.
- **Cost.** None.
