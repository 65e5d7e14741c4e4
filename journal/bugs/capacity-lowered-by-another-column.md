# Hosts were overfilled despite a note, a ratio or a reservation

- **Found by** a model that tested the input readers.
- **Symptom.** "Has only 64GB RAM", a `cpu_allocation_ratio` below `--overcommit`, `Reserved memory` and `Disabled Reason` had no effect. A plain `disk` in MB was compared with demands in GB.
- **Cause.** Only columns of numbers were checked, ratios and reservations were exempt, and only `cpu` and `memory` were checked for units.
- **Fix.** All are refused. Text is searched for quantities where a resource has no column. `HostSettings` compares ratios with `--overcommit`, and takes a reservation
  that all hosts share for a setting. Plain storage and network are refused if they would bind under the next prefix.
- **Test.** `HostSettingsTest`.
- **Cost.** A note such as "replaced a 32 GB DIMM" needs an option if the file has no memory column.
