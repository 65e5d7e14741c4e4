# The slowest nights of a midnight

## Problem

In a midnight of 2,000 nights on 492 workers (seed 8401), the p99 was 64.6 s. Its slowest 40 nights had chains of rounds with 20 to 50 s of last tasks.
