# Cold start

## Problem

An easy night needs 20 ms of search, and the first complete `solve` took 5.4 s for it on a loaded machine. The goals are 3 s
from a cold command and 1 s on a running cluster. The floor is a JVM that reaches `main` with the Vector API module, 0.13 s,
and a local run starts two in sequence. A class-loading log with timestamps showed no single cause: about 5,000 classes of
picocli, protobuf, Jackson, gRPC and Netty are loaded one after another.

## Each change by itself

`bitbrains_medium_1000_0`, `--workers 400`, JDK 17, 6 idle cores of an otherwise busy 32-core AMD EPYC virtual machine. Each
row differs from the first in one respect. Medians of 7 interleaved runs; equal builds differ by up to 0.1 s.

| Configuration | Cold (s) | CPU (s) | On a cluster (s) | CPU (s) | Decision |
|---|---|---|---|---|---|
| Reference | 1.51 | 5.9 | 1.02 | 3.2 | |
| Without the class archive | 2.21 | 10.1 | 1.35 | 5.1 | Archive kept |
| Event loops left running at exit | 1.79 | 5.9 | 1.39 | 3.3 | Stopped |
| With Netty's flight recorder events | 1.65 | 6.9 | 1.11 | 3.5 | Disabled |
| Without the warm-up of gRPC and TLS | 1.40 | 5.3 | 1.19 | 3.2 | Kept in commands, removed from local workers |
| Without the warm-up of the driver and the writers | 1.50 | 5.5 | 1.10 | 3.1 | The same; it also protects the [deadline](deadline.md) |
| Serial collector | 1.46 | 5.7 | 1.06 | 3.1 | No gain |
| C2 thresholds about 10 times higher | 1.42 | 5.0 | 1.03 | 2.6 | Adopted for the CPU time |
| C1 only | 1.34 | 4.4 | 0.88 | 1.9 | Rejected |

- **Exit.** HotSpot waits up to 300 ms at exit for threads in native code, and an idle event loop is in `epoll_wait`. gRPC's
  shared event loops cannot be stopped promptly, so `Transport` owns them.
- **C1 only** is the fastest, but the command's JVM also runs the migration search and `verify --full`, whose Vector API code
  needs C2. The launcher cannot know whether an input has current hosts.
- **Class archive.** It is a static dump from the class lists of a real local run, a real cluster and their workers, so one
  70 MB file serves every process. It adds about 15 s to the first build. The JVM ignores an archive of another runtime or
  path without falling back to its own, so the launcher checks both.

## What did not help

- Initializing logging (0.13 s) in parallel with building the parser: 1.06 against 1.09 s on a cluster, 11 runs each. See the
  commit "Initialize logging while the parser is built".
- Nodes solve a throwaway instance when they start. The first run on a new cluster took 1.04, 1.21 and 1.40 s with that and
  1.29, 1.31 and 1.50 s without, which is inconclusive. It stays because a follower otherwise loads the driver only when it
  becomes the leader.

## What remains

This section describes release 0.1.0. [hard-night-start.md](hard-night-start.md) has the later changes.

The cold goal is met, and the goal on a cluster is missed by about 0.1 s: 1.05 to 1.12 s.
Of one second on a cluster: 0.13 s JVM, 0.13 s logging and opening the jars, 0.18 s options, 0.07 s input, 0.10 s TLS, 0.09 s
creating the directory, 0.11 s for the whole run and its mirror, 0.16 s balancing the plan in cold code, 0.05 s result files.
A native client would remove most of it, at the price of a second build and runtime.

## The launcher

`./roundpack` takes 22 ms to checksum the sources. Timestamps would be faster, but they rebuild after every copy of the tree
and cannot name an immutable build. The JVM's warning about incubator modules has no switch, so stderr passes through a
filter. Loading the module through JDK internals would avoid the warning and was not tried.

## Towards 0.7 s

The target is 0.7 s for an easy night of 1,000 VMs, with or without a cluster. **This step missed it: 0.80 s for both.**
[fixed-cost.md](fixed-cost.md) has the next one.

Stack samples of the main thread gave, in milliseconds: 208 for picocli, 25 for the first `equals` of a record, 53 for protobuf's
descriptors (to validate an empty list of solver parameters), 123 for the input, 99 for the directory, 375 for the rounds, most of it
waiting for the worker's JVM, and 119 for the result. The search itself takes 11 ms on a warm worker. The two JVMs use 4.6 CPU seconds
in one second on 8 virtual cores, so the command is limited by contention as much as by its critical path.

### Each change by itself

`bench/cold-start`, seed 1, 8 virtual cores of an idle AMD EPYC machine, JDK 17. Each figure is the mean of three medians, of 4 runs in
the first table and 6 in the second. Equal variants differ by up to 0.05 s, so smaller differences mean nothing. The commit "Try start-up
experiments" (e3f392e8) has every variant.

| With workers only | Seconds | CPU | Decision |
|---|---|---|---|
| Before | 0.99 | 4.7 | |
| Only string concatenation compiled inline | 1.00 | 4.7 | No measurable gain. Kept: it is one compiler flag and links less at run time |
| All changes of this table | 0.88 | 4.9 | |
| Without: no descriptors for empty parameters | 0.88 | 4.8 | Kept for the 53 ms in the profile |
| Without: the input warm-up starts before logging | 0.90 | 5.0 | Kept |
| Without: it parses 400 rows, not one | 0.90 | 5.0 | Kept, see below. 1,000 rows gave 0.95 |
| Without: the writers warm up on 400 VMs, in their own thread | 0.89 | 4.8 | Kept, see below |
| Without: the worker warms up gRPC; the task code | 0.89; 0.90 | 4.8; 4.8 | Removed |
| Without: fewer picocli converters; annotations read on another thread | 0.90; 0.91 | 4.9; 5.0 | Removed |
| Without the worker's existing warm-up of the solver | 0.84 | 3.6 | Hard nights need it |
| Serial collector; no performance data; lower C1 thresholds; `-Xmn200m` | 0.86; 0.87; 0.88; 0.87 | | No gain |
| No worker and no gRPC at all: tasks on threads of the command | 0.61 | 2.0 | The floor. It has no isolation, and only C1 for hard nights |

| With the first job tried in the command's process for 0.2 s | Easy | CPU | Four hard nights |
|---|---|---|---|
| Reference | 0.76 | 3.9 | 2.23 |
| Without that attempt | 0.91 | 4.6 | 2.25 |
| Without the two warm-ups on 400 VMs | 0.83 | 4.2 | |
| Without the command's warm-up of gRPC | 0.74 | 3.8 | |
| Without the worker's warm-up of the solver | 0.66 | 2.9 | |
| The standby worker starts after the parser is built | 0.68 | 3.0 | Not measured |
| No standby worker and no warm-up of gRPC | 0.62 | 2.2 | 2.66 |

So 0.7 s is within reach without the standby worker, but that costs a hard night 0.4 s, and 23 of the 27 hosting nights need more than
80 million work units in round 1. The other four all have at least 20 VMs per host, which is known only once the input is read. The command
therefore still starts the standby. For an input of that density it then kills the standby, which gained 0.1 s on a busy machine, and tries
the first job itself for 0.3 s while a plain worker starts.

On a cluster (0.81 s) nothing was measurable by itself: connecting while the input is read (0.81 without it), compiling the elliptic curve
code ahead (0.83), the larger warm-ups (0.80) and the picocli changes (0.79). The first two were removed. In a class-loading log the first
response arrives at about 0.6 s, after logging, Netty's native TLS library, gRPC and the handshake, which depend on each other.

Two more findings. Any archived lambda of `Main` makes the dump link `picocli.CommandLine` and drop it, so that class was read from its jar
behind the thread that opens all jars, for 60 ms; the class list now omits those lambdas. And `--add-modules` costs at most 10 ms, not the
50 ms that we had guessed from the loss of the archived module graph.

### Result

Seed 7, which was not used above, against release 0.2.0 in alternating runs; the median of three medians. The new build also checks its
plan and its proof, and has other changes to the solver.

| Nights | 0.2.0 | Now |
|---|---|---|
| Easy, without a cluster | 0.92 s, 4.6 CPU seconds | 0.80 s, 3.7 |
| Easy, on a cluster | 0.85 s, 2.1 | 0.80 s, 2.4 |
| Four hard ones | 1.67 s | 1.52 s |

Not tried: starting the replacement worker only after the attempt has failed, a client without Netty, and a cheaper `HeadroomBalancer`,
which takes about 30 ms.
