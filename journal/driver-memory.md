# A run that exhausts a master's memory

## Problem

Drivers run in the leader's JVM, which exited on `OutOfMemoryError`. One input with 20,000 VMs in 100 groups each killed every new
leader with a 1 GB heap, in a loop and past its deadline. That input now fits, but some other one will not.

## Options

The runaway in these trials is a problem that allocates small objects without end, at load or when it plans round 1. Three master
processes with 512 MB each ran beside one ordinary run.

| Option | Result |
|---|---|
| Every driver in a child JVM | Not built. It is the only complete isolation, but the store and the scheduler would need an RPC layer, and every easy night a cold JVM |
| Catch the error in the driver and close the run | **Failed** in 2 of 2 trials: all three masters died. Collections paused the leader for 9-20 s before the error was thrown, so another master had started the run by then |
| Count driver starts without a commit | Not built. It cannot tell a runaway from a run whose leaders were killed, or from its neighbours |
| A watchdog that closes the run at 65% live data | The run was closed 0.7-1.1 s after its start, while the master still led |
| The same, and the master survives the error | 1 of 2 masters was left deadlocked with 468 threads, after a library had swallowed the error |
| **The same, and the master exits after any exhaustion** | Chosen. In 8 of 8 trials the run failed within 1.8-5.3 s, one master exited, and the other run continued |
| **A trial in a child JVM with half the heap** | Chosen too, for large inputs. With 160 MB masters, 20,000 VMs in 30 groups each failed in the child, and no master was disturbed |

The trial runs if the spec exceeds 1/4,000 of the heap, or if an earlier leader left the run without round 0. It costs a JVM
start and a second round 0, so an ordinary night on an ordinary master has none.

Java cannot stop a thread, so a driver that never returns to the engine still costs one master. One that does return is cancelled
before anything fails. `-XX:+ExitOnOutOfMemoryError` exits before a run can be closed, so a cleared soft reference detects the
exhaustion instead, and the exit follows 5 s later.

The error may hit any thread, so the run to fail was at first the one whose driver had allocated the most. It is now [measured by unloading it](bugs/wrong-run-fails-for-the-heap.md).

Still open: a runaway in a later round that fills the heap before the watchdog has closed it is repeated on the next leader, at most until its deadline.
