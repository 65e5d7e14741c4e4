# The duration of the test suite

`.ci/run` took 26 minutes on 32 cores, and its limit is 25. The system tests took 14.4 of them. They ran in one JVM, six at a time, and the
classes without `@Execution` ran one after another. The launcher's build and the nights on OpenStack followed the last test.

Each figure below is one run on an idle machine with 32 cores, unless it says otherwise. No test's input, limit or seed changed.

| Part | Before | After | Change |
|---|---|---|---|
| System tests | 14.4 min | 6.4 min | Seven JVMs with two threads each |
| Tests of the other modules, without compiling | Not measured apart | 4.2 min | Seven modules at a time instead of four |
| Nights on OpenStack, after its start | About 1.8 min, on a busy machine | None on the critical path | They run beside the tests |
| Compiling with the linters, and downloads | | 2.3 min, partly beside the tests | None |

With the launcher's build of about a minute, the parts add up to 14 minutes.

## The limit

The system tests use 8,900 CPU seconds, which is 4.7 minutes of 32 cores, and the other modules 1,500. So the present schedule is within a factor
of 1.4 of the limit, and only less work would gain more. The longest classes are `SlurmRunTest` (178 s) and `ExactnessTest` (135 s).

## Options

- **Three threads in each JVM** used about 27 cores and had finished 90 of 117 classes when it was stopped after 330 s. That is no faster than two
  threads, which leave more slack to the tests that depend on time. I had expected these tests to wait more than they compute.
- **More threads in one JVM** was not tried. The tests share the process's CPU permits and `BackgroundFailures`, and each `@Isolated` class stops all others.
- **Tests of all modules at once** was not built. Maven starts a module only after the tests of its dependencies, and the chain through `packing`
  and `migration` is three of those 4.2 minutes. A second invocation could avoid that, but needs the modules in a local repository.

The launcher now builds first, because the nights use it. `.ci/run` then deletes the classes, since the linters see only what is compiled.

## The tests of the masters

The replicated store's 466 tests took 9.3 minutes on the critical path: 3,400 s of mostly waiting, six at a time. They use 900 CPU seconds, so they now run one for each core, from 6 to 18.
Eighteen at a time took 4.4 minutes on only four cores of a machine with a load of 120, and all passed. Shorter election timeouts would have made them more sensitive to load, and further JVMs would repeat the JIT's work.

## Two cores

`run-tests` derives both counts from `nproc`, and two cores get one JVM with one thread. Under `taskset` with two cores of a machine whose load
was above 50, the tests of the modules passed in 19 minutes. The system tests ran in several such shards, for more than an hour in all. One failed:
`ExpiredCutoffTest` let the client's own round 0 race with that of the cluster. A delay of the former reproduced it on any machine.

## Processes that outlive a run

An interrupted run once left Glance running. It makes itself the leader of a new process group, so it misses a signal to the script's group, and
a trap does not run after SIGKILL. Each service now has a parent-death signal (`setpriv --pdeathsig`). After SIGKILL to the caller of `run-nights`,
or to `start-cloud`, no port was open 2 s later.

## A class archive, and more JVMs on the critical path

With more tests, the suite took 25.5 minutes again: 10.4 for the system tests, and most of the rest in a chain of modules that each ran their tests in one JVM.

- **A class archive.** The tests started every command without the archive that an installation has. `run-tests` now creates one from a copy of
  the distribution, and `ClassArchiveListener` gives it to every `JavaCommand`. In three alternating runs on six cores, `StoredRelease040Test` took
  129, 131 and 162 CPU seconds without it, and 82, 103 and 104 with it. The JVM requires the archive's jar first on the class path, where Surefire
  puts a directory, so the listener changes the class path of the children.
- **Three JVMs** for `packing`, `migration`, `service` and `apply`, which every later module waits for.
- **A fixed order** of the system tests' classes, with short ones last. That of the file system can differ in each clone.
- **Modules that do not wait for the tests of their dependencies** were again not built. They would also run beside the tests of the masters, which
  lose their leader on overloaded cores.

The second pass of [tests with real deadlines](tests-under-load.md) adds about a minute.

The only full run so far shared the machine with other work (load average about 115). It passed in 26.2 minutes: 10.7 until the system tests, against
15.1 before, and 15.6 for those. The gain on an idle machine is not measured.
