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
