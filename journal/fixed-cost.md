# The fixed cost of a night

## Problem

An easy night of 1,000 VMs took 0.80 s from a cold `solve`, against a target of 0.7 s. Without the standby worker it took 0.62 s, but
hard nights then lost 0.4 s ([cold-start.md](cold-start.md)). A provider's client also pays for each of hundreds of nights.

## Timeline and floor

Estimates for an easy night without a cluster, from class-loading logs and profiles on a shared machine, before the changes:

| Milliseconds | Step |
|---|---|
| 35 | The two launcher scripts, of which 22 checksum the sources |
| 100 | The JVM until `main`: 50 to move the class archive to a random address, 26 for the module system |
| 200 to 240 | picocli: annotations and their proxies 38%, verifying its old class files 12%. Meanwhile other threads load the input reader and open 70 jars (50) |
| 40 | The input |
| 90 | The output directory and the local cluster |
| 100 | Round 0, round 1 (55) and their commits |
| 50 | Balancing |
| 60 | The checks, the report and the result files |
| 25 | The exit |

The command loads 6,400 classes, of which 160 are not in the archive, nearly all of them generated. The C1 compiler takes 30% of
its CPU time. The launchers, the JVM and the search alone make a floor of 0.2 s; the rest is code that runs once. Up to 14 threads
of two JVMs were runnable on 8 virtual cores, so what helped most was to do less at once.

## Each change by itself

Seconds from the start to the exit, as geometric means of medians over two easy, four hard or three nights with current hosts. Seed 1,
JDK 17, 8 virtual AMD EPYC cores for each group of nights. Three or four groups shared a 32-core machine, which slows each by about 15%.
Only the figures of one cell can be compared, and differences below 0.04 s (0.08 s on the longer nights) are noise. The commits
b81d1618, 86b5f69c and 1ca9794c have the variants.

| Change | Easy, without and with | On a cluster | Hard | Current hosts | Kept |
|---|---|---|---|---|---|
| The standby worker starts after the parser is built | 0.80, 0.73 | | 1.83, 1.80 | | Yes |
| No standby worker at all | 0.80, 0.72 | | | | No |
| gRPC's warm-up starts after the parser is built | | | 1.83, 1.73 | | Yes |
| An easy night starts its worker only after 0.1 s | 0.81, 0.80 | | | | Yes, for 0.3 CPU seconds |
| Huge pages for the command's heap | 0.74, 0.68 | 0.86, 0.82 | | | Yes |
| Two compiler threads, not four (seed 7 without a cluster) | 0.61, 0.58 | 0.72, 0.67 | 1.84, 1.71 | | Yes |
| One compiler thread | 0.68, 0.72 | 0.82, 0.79 | | | No |
| picocli looks for neither Groovy nor `java.sql` | 0.84, 0.80 | 0.89, 0.84 | | | Yes |
| A thread initializes management beans, formatters and `SecureRandom` | 0.88, 0.80 | 0.90, 0.84 | | | Yes |
| Logback starts without a search for its configuration | 0.81, 0.80 | 0.90, 0.84 | | | Yes |
| A cluster's client does not warm up the task code | | 0.76, 0.72 | | | Yes |
| The command's archive is not moved | 0.68, 0.72 | 0.82, 0.87 | 1.95, 1.87 | 2.93, 2.72 | No |
| The worker's archive is not moved | | | 1.75, 1.82 | | No |
| The serial collector for the command | 0.68, 0.68 | 0.82, 0.80 | | | No |
| No bytecode verification | 0.80, 0.76 | 0.84, 0.87 | | | No |
| The client connects while it reads the input | | 0.74, 0.72 | | | No |
| A thread loads the JDK's TLS classes | | 0.72, 0.72 | | | No |
| The command warms up the merge and the proof check during round 1 | | | 1.75, 1.83 | 2.86, 2.90 | No |
| The worker warms up the search for moves at its first task | | | | 2.90, 2.75; later 2.60, 2.59 | No |

Our main wrong guess was `-XX:ArchiveRelocationMode=0`, which saves 50 ms before `main` and cost 0.5 CPU seconds after it. Moving the
archive copies its pages while the JVM has one thread. Otherwise each is copied at its first write, and the profile then shows TLB
flushes across all cores. The longer nights did gain from it in their one series, which we did not repeat.

Skipping Logback's search was meant to avoid opening all jars, but `java.util.logging` opens them too. The two now only overlap.

## The balancer

It made 1.2 million random proposals per 1,000 VMs, nearly all of which overloaded a host, and it never stopped early. It now visits
only the VMs of hosts at risk, tests the fit of each partner with two subtractions of packed fields, and stops when a pass gains less than 2%.
On the placements of the 27 hosting nights, with C1 only, on a busy machine:

| | CPU (ms) | Hosts overloaded by uniform noise of up to 1% |
|---|---|---|
| No balancing | 0 | 876 |
| Random proposals | 1,367 | 540 |
| Scan | 352 | 535 |

## A client of many nights

`bench/many-sites` with 400 easy nights in 15 s, on a busy machine. CPU milliseconds per night, from profiles:

| | Before | After |
|---|---|---|
| Balancer | 34 | 7 |
| All Java threads | 81 | 64 |
| The JVM's own threads, mostly compilers | 56 | 55 |

The other steps were slower in the second run, whose machine was busier. The largest ones left are writing `instance.json` (9 ms), the report (8),
checking the plan (5) and auditing the ledger (4). Compiling each template once, and not formatting the record of each section, were not
measured by themselves. With current hosts the client balanced nothing in 40 nights, because it does so only if no migration task has finished.

An easy night has 17 files, and took 39 fsyncs; it now takes 31. With current hosts it has 21 files, and 46 became 36. The result
files share one sync of their directory before `result.json` is written, and the two logs need none.

## Workers on one core

They skip the solver's warm-up. Commit 86b5f69c instead ran it, and one for moves, while such a worker was idle. CPU seconds of
a fresh worker on six nights of 200 VMs with current hosts, on a busy machine:

| Warm-up | First night | All six | The same six again |
|---|---|---|---|
| None | 1.6, 1.6, 1.4 | 7.4, 7.6, 6.8 | 3.7 |
| Once | 1.1, 1.2, 0.9 | 7.6, 6.8, 7.0 | 3.6 |
| Five times | 0.8 | 8.1 | 2.9 |

The first night gains, and the next ones lose as much, probably because code compiled for the sample is discarded on other fleets. So it
was removed. A worker pays about 3.5 CPU seconds for compilation either way.

## Result

Seed 7, against the commit before these changes, in alternating runs until the exit. The easy nights had the machine to themselves.

| Nights | Before | After | CPU seconds |
|---|---|---|---|
| Easy, `desktops` and a uniform one | 0.82 | 0.58 | 3.6 to 2.0 |
| The same on a cluster | 0.92 | 0.76 | 2.5 to 2.1 |
| Four hard ones | 1.85 | 1.71 | 7.8 to 7.2 |
| Three with current hosts and few moves, those of the table above | 2.88 | 2.76 | 12.0 to 11.7 |

`bench/cold-start` on another machine had the result on disk after 0.62 s, and 0.68 s on a cluster, against 0.81 s for both. Three of
its six series were discarded, because the virtual cores waited 10 to 18 s for their host. So the target is met without a cluster. On a
cluster it is met narrowly in that benchmark, and missed by up to 0.06 s if the exit counts.

The longer nights are bound by the search and its compilation. Not tried: a local worker that talks over a pipe, which would spare both JVMs
gRPC and a hard night up to 0.1 s of waiting for the worker's session, and a parser other than picocli.
