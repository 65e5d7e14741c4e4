# A tutorial that a test runs

## Problem

The README's first example had a handful of VMs and saved nothing: three hosts were on before its plan and three after it. `apply` could not be tried without a cloud or
libvirt, no test ran a documented command, and the user pages had 172 KB, much of it thresholds that the code also states.

## What writing it showed

| Step | Obstacle | Change |
|---|---|---|
| Export | `export` had only the OpenStack driver, while `apply` had both | Both take the same driver options |
| `init` | The advice for a column `Watts` named four fields, and `cost` was not among them | It names `cost` for a column of numbers |
| `solve` | The summary had the hosts of the plan, but only the report had the saving. Its line `Cost` was the effort of the search | A line `Hosts on`, from the report's `Savings`. The other line is `Effort` |
| Release archive | Every page says `./roundpack`, and the archive had only `bin/roundpack` | The archive has both. A step that sets `PATH` would have been one more thing to get wrong |

## The example estate

It has its own generator, because it needs what `bench/generate` does not write: several clusters, readable names and undeclared headers.

The first version had 12 licensed VMs among the 50 of its cluster `data`. With `--tolerate-failures 1` and 10% headroom, that cluster stalled at 6 hosts with a bound of 5. The
committed one has 10 among 60, and is proven in round 1 without headroom. So the example was selected to be easy, and is no benchmark. With `--minimize cost`
its cluster `prod` stalls at 4,140 watts with a bound of 3,920. Stopped VMs on random hosts gave a warning about their relocation, so they are on a host with `keep_on`.

## What the test compares

Comparing the printed output exactly would fail on every change of the search for moves, and comparing only exit statuses would let the pages drift. So the test compares
the lines without their numbers, and checks the host count and the bound in `result.json`, which do not depend on the search.

## The reference pages

They keep what a user can rely on, and shrank to about half. The thresholds of the reader, the migration phase, admission and Slurm were dropped, since their classes and the
entries of this journal have them. A list of the code spans that only the old pages had showed that the first cut had lost fields of `instance.json` and `root-prices.json` and the
columns of RVTools, which were put back.
