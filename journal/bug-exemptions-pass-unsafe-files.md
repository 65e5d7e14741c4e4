# Exemptions for ordinary files let unsafe ones pass

Found by a model that tested the readers' latest fixes, before their release. `ExemptionLimitsTest` shows each case.

| Symptom | Cause | Fix |
|---|---|---|
| Hosts with `tpu` = 2 got eight VMs that need one each, because a stopped VM needs four | A digit that all hosts share was taken for a rating if any row with a host exceeded it, or if all values were 0 | The rule is undone. A running VM can exceed an overcommitted resource too, and a resource that nobody uses today is needed tomorrow. A rating under an unknown header needs `--hosts-ignore-column`, as in 0.4.0 |
| VMs moved between `rack_NY1` and `rack_LA1` | The pattern for `Rack-AB01` also took an underscore | It takes none, as in 0.4.0. `Rack-NY1` cannot be told from `Rack-AB1`, and still counts as a rack |
| A memory of `96.100` MiB was read as 96.1 beside one disk of `1.500` GB on a larger host | A demand that would exceed the planned size as thousands was taken as proof of a decimal point | It proves none beside a whole number below 1,000, which a format with three decimals does not write |
| New VMs in `Tokyo` were refused beside hosts in `Room 2 Rack 3` | Every word but the rack counted as a site | Rooms, floors, cages and `On-Prem` name no site. A `Location` of VMs such as `Production/Web` still needs `--ignore-column` |
| Of two columns `Max VMs`, only the last limited a host | A limit is accepted if no host can exceed it, but a host's record has one value for each header | A repeated header of a limit on VMs is refused, as in 0.4.0 |
