# Shared inputs: direct or peer to peer

## Problem

Every task of a round reads the same hints. We expected 1-3 MB that change in each round: 2 GB through the master's link
for 1,000 machines, or 11 s at 180 MB/s.

## Options

- **Direct.** Each worker process reads each blob from the master once. This is `--disable-feature PEER_INPUTS`.
- **A fixed tree** with fan-out 3, in which relays forward chunks of 128 KiB as they arrive. A request names the reader's
  ancestors, and a relay that lacks the blob fetches it, so the scheduler tracks no locations.
- A swarm in which the scheduler assigns any worker that has the blob was not built. It needs about ten store-and-forward
  steps, and new TLS connections in every round.

| Measurement | Direct | Tree |
|---|---|---|
| Simulated job of 10 ms tasks with a 2 MB input: 200 machines | 2.3 s | 0.15 s |
| 1,000 machines | 11.4 s | 0.72 s |
| 5,000 machines | 58 s | 3.7 s |
| 1,000 real machines, `new_class1`, mean wait for input in rounds 3 to 6 | 430, 727, 496, 292 ms | 300, 200, 114, 77 ms |
| The leader's busiest second in those runs | 123 MB/s | 5 MB/s |

The real runs had different seeds. The tree's ran on cold JVMs and opened its connections in round 3.

## Decision

The tree, for any blob that would take more than 2 MiB from the master. Direct stays as a switch for networks in which
workers cannot reach each other.

## Wrong guesses

- The real hints were about 90 KB per round, not megabytes. Direct delivery would have been tolerable at 400 workers. At
  1,000 machines it already fills two thirds of the link.
- The first direct run showed no input time at all. It had the same seed as the run before it, so every worker had every
  blob cached. Deterministic rounds need a new seed for each measurement of input.
- The simulation first assumed 15 µs per scheduler message; the real leader needed 48. With 15, combining summaries of
  50 KB on the workers looked five times faster than sending them to the master (0.24 s against 1.23 s at 2,000 workers).
  With 48 it is 0.72 s against 0.83 s, because the scheduler's thread is then the limit. What remains is the link, at 3%
  against 100%, and the submitter's CPU, which the simulation does not count.
