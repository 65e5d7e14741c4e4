# Where the time goes at full size

## The questions for many machines

One machine of 32 cores saturates its workers with a tenth of midnight, so it shows neither of these:

1. With 2,000 nights on about 500 machines, what decides the median night and the slowest 1%: the clients, the leader, the wait for a slot, cold
   code, or chains of rounds?
2. With one pool of 100,000 VMs, how much of the time of 400 workers does a run use, what do the others wait for, and what do they gain over 8?
