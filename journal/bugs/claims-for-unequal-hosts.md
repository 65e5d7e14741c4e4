# With unequal hosts, commands claimed proofs that the input refuted

**Found by** a model that tested the suspected faults of 0.3.0.

**How it showed.** Three VMs ran on one host of 64 cores, and a host of 32 cores was off. `--max-hosts 1` exited with 3, "proven insufficient".
`--max-moves 0` said "No plan exists", and `status` said "proven optimal" for two hosts without the caveat that `solve` prints.

**Cause.** The solver plans for the smallest host. The answer, the texts on moves, `status` and `list` did not look at that.

**Fix.** `ArithmeticBound.limitToAnySize` gives a bound for the real hosts: that of the total demand at the largest capacity without agents, or of
the largest group. A result stores it as `lower_bound_any_size`, and only it can give `no`, for one cluster and for a total. The texts on moves name the
size. A run's definition has a flag, so that `status` and `list` show `bound_caveat` without reading the input.

A stored result without the new field keeps the answer of its release, and `verify` accepts it: its `bound_caveat` states the size.

**Rejected.** Always answering `unknown` for unequal hosts would lose every true `no`, and one agent on one host makes the hosts unequal.

**Tests.** `UnequalHostsClaimTest`, and the directories `unequal-hosts` and `clusters` of `StoredRelease030Test`.

**Cost.** A true `no` that needs a search becomes `unknown` (exit status 4 instead of 3) if the hosts differ.
