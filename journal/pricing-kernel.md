# The exact-pricing kernel

A node must find, among up to 1,000 types, those that fit five capacities and pass up to 59 Lagrangian tests. Each test has
the form slack(node) >= requirement(type), so one bitset per test and quantized slack holds the answer, and an exact vector test
removes false positives. A hard tree reads 22 bitsets and tests 1.9 candidates per node; 74% of its nodes have no candidate.

All timings come from a machine with 40 or more runnable threads on 32 vCPUs, where equal runs differed by up to 1.5 times.

| Change | ns per node | Kept |
|---|---|---|
| First version, `measured-bind5-k05` | 345 | |
| 128 levels between the 20% and 90% quantiles of the requirements | 272 | no |
| The same between 2% and 99.9% | 850 | no |
| 256 levels in a fixed window of a quarter host | 235 | yes |
| Stop intersecting once the result is empty | 281 to 256 | yes |
| Bitsets for only the first 33, 17 or 9 tests | 353, 666, 1,221 against 261 | no |
| No bounds checks in the Vector API | 0-35% less, within the noise on most trees | no |
| Batches of 64 nodes per level, in paired runs | 184 to 161; 7-25% less on four other trees | no |

The profile put a third of the time just after a vector store, so we guessed that the kernel waited on store forwarding and
cache misses, and expected batches of independent nodes to be two or three times faster. They were not, on either JDK or
vector width, and their profile is flat. AVX2 is as fast as AVX-512. We now suspect scalar index arithmetic, bounds checks and
mispredicted branches, but this machine has no hardware counters to confirm it. The batched search is in the commit "Search pricing
trees in batches of nodes". The target of half the load roofline is missed by a wide margin; docs/performance.md has the figures.

Shrinking the tree gained up to 29 orders of magnitude (pricing-tree-size.md), so the effort went there.
