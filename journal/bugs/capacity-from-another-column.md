# A host's capacity came from a column of another quantity

Found by a model that tested the input. `cpu` took `CPU MHz` beside `# Cores`, and `disk` took `disk_iops`, so hosts held 12 of 8 cores and
8,500 of 5,000 IOPS.

**Cause.** A resource took the first header that was its name and any unit, in the order of `--host`. The cap of `--host` then hid the wrong
number.

**Fix.** `HostCapacities.findHeader` leaves the exact header of another resource to that one, and prefers a header whose unit is of the
resource's kind. A column of another kind is refused, except for megahertz beside a plain `--host cpu` of 1,000 or more.

**Test.** `HostCapacitiesTest.capacityComesFromTheColumnOfItsOwnQuantity`.

**Cost.** A plain `--host cpu` in GHz needs its unit or `--hosts-column`.
