# The time for a fleet's output was reserved twice

**Found by** a model that tested the [new reserve](reserve-ignores-size-disk-and-load.md).

**How it showed.** With 100 clusters of 30 VMs on 4 cores and a deadline of 14 or 15 s, the command returned after 7 to 8 s with exit status 5. Release 0.3.0 was optimal.

**Cause.** The runs' deadlines already precede the fleet's by 30 ms for each cluster. The measured estimate of the same output was added to that.

**Fix.** The larger of the two counts. A `resume` without `--deadline` added them until [`run.pb` recorded the first](short-deadline-precedes-connection.md).

**Test.** `WriteTimeTest.aFleetReservesTheTimeOfItsOutputOnce`. On 4 busy cores, that input at 18 s went from exit status 5 to 0, and two larger inputs were still on time, by 2.2 and 5.8 s.

**Cost.** The measured estimate can exceed the fixed one, so the shortest deadline that gives a full search is still above that of 0.3.0.
