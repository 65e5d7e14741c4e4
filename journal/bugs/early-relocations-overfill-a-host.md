# The relocations that exit status 10 requires first overfilled a host

Found by a model that tested the plans with an executor of its own.

- **Symptom.** One stopped VM had to leave before the first move. Another, on a host that is powered off, got a target whose storage only the moves free. Executing the `relocate` rows first, as the exit status demands, put 650 of 500 disk on it. `verify` passed.
- **Cause.** The planner and both checkers gave each row its own time, which `unplanned.csv` does not state.
- **Fix.** If one VM must leave first, every target must have storage before the first move. Both checkers require that of a plan that may be executed.
- **Rejected.** A column with each row's time: a program that follows the released manual would ignore it.
- **Tests.** `RelocationTargetTest.everyRelocationFitsBeforeTheFirstMoveIfOneMustPrecedeIt` and `UnplannedRowRunTest.bothCheckersTestEveryRelocationBeforeTheFirstMoveIfOneMustPrecedeIt`. Both failed before.
- **Cost.** A plan that works only with relocations both before and after its moves ends with status 9. `verify` rejects a stored result with this fault.
