# A value that forbade a move was neither a pin nor refused

Found by a model that tested the input. `no (USB dongle)` under `Movable`, `#REF!` under `Do not move` and the tags `env=prod;pinned=yes`
all let the VM move.

**Cause.** A column with other text than flags was left to a check that refused only a plain false, and that took a formula's error for an
empty cell. The tag was known only as `pinned=true` or at the start of a cell.

**Fix.** A column such as `Movable` must be true wherever it is not read. A failed lookup is refused in every column of rules. The value of
a tag `pinned` is parsed as a flag or a host, and any other value of such a key is refused.

**Test.** `RuleValueTest.valueThatMayForbidAMoveIsRefused` and `valueWithOneReadingIsAccepted`.

**Cost.** A lookup that gives `#N/A` for the VMs without a rule needs `--empty-value`.
