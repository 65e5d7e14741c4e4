# A host's cell was read in the wrong unit and capped

Found by a model that tested the input. `512` below `1TiB` was 512 TiB, and 1,000 Mbit/s was compared with `--host network=25`. `--host`
capped both, and the hosts were overfilled.

**Cause.** Only the first host was compared with `--host`, no host was if any cell had a unit, and a factor of up to 100 passed although the
next smaller unit was then as plausible.

**Fix.** `CapacityColumn.exceedsLimit` checks every cell before the cap. With an assumed unit, more than 10 times `--host` is refused if a
smaller reading exists, and more than 100 times always. Without `--host` and units, `HostsFile.checkPlainCapacities` refuses hosts with
1,000 times the cpu or memory of the largest VM.

**Test.** `HostCapacitiesTest.capacityInADoubtfulUnitIsRefused`.

**Not done.** Trying every prefix of a data rate was rejected: it reads 10 Gbit/s as 10,000 beside `--host network=3125` in MB/s, which
overloads the host.

**Cost.** A `--host` below a tenth of a host, or a fleet of tiny VMs, may need explicit units.
