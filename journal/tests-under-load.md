# Tests on a busy machine

Two runs of CI had each failed for one test that fails now and then. A model searched for the others on six cores, which JVMs saw as such.

| Run | Load | Passed | Failed |
|---|---|---|---|
| Six system test classes with clusters or Slurm, without a class archive | Four JVMs of two threads, and at times a build | 96 | 6 |
| The other system test classes with masters or deadlines, with the archive | Three JVMs, at times a build | 189 | 0 |
| All remaining system test classes, five of the first six among them | The same, with suspended threads | 874 | 0 |
| The classes of `app`, `execution` and the backends that start processes or threads, without `store-replicated` and the browser | The same | 586 | 0 |
| Classes that had changed meanwhile | The same | 285 | 0 |

CI runs seven JVMs on 32 cores. To widen races without more load, the runner suspended random threads of the test's JVM for 100 ms on average, one or two at
a time. That found nothing. One pass detects only failures that are frequent under such load.

The six failures were all timeouts, in tests that took five to ten times as long as in CI. A mistake of the runner had replaced `/dev/null` by a
file during that run, and they were not reproduced without it.

| Cause | Tests | Change |
|---|---|---|
| A command's timeout included the start of a master that the test had started | 1, and 2 more by reading | The test waits for the master |
| A deadline of 10 s, which only served to end a run that must not start, passed while the client connected | 2 cases of one test | The deadline is 10 minutes, and the harness ends such a run |
| A cold client missed a deadline of 12 s, or its first probe of 4 s | 2, and 3 more by reading | `@RealTime`: the same limits, in a pass after all other tests |
| `cluster remove-master` exceeded its 20 s | 1 | None |

A process that gets a fraction of a core cannot meet a deadline of seconds, which is a known issue with a test of its own (`ShortDeadlineTest`). Longer
deadlines would have made the timed tests slower and less strict. The cost of the second pass is that CI no longer tries these deadlines under load.

## Text file busy

Reading found a race that one pass does not show. A test writes a script and executes it. If another test starts a process while the file is open, that
child holds the descriptor until its own `exec`, and the kernel refuses to run the script. `TrialProcessTest` failed so in 2 of 8,250 cases. It and
the two system test classes that run a script at once now create it with `install`, so the test's JVM never opens it.

## A wrong guess

Many tests cancel a run from its listener, which has a thread of its own, and expect an exact last round. That looked like a race. But a local run waits
up to 5 s for its listener, and `JavaApiTest` passed with each call delayed by 2.5 s.
