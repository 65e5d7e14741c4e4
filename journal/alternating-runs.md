# Alternating runs against 0.8.0

Each table has three alternating runs of 1cefa25d and of the named commit, on a machine of 32 cores that ran nothing else. The seeds were fresh. Every plan was executable and passed `verify` without `--full`.

## The usual night, at 968fd7f8

`bench/generate --vms 1000` with `--suite hosting --seed 9211` and `--suite mixed --seed 9212`, and `bench/run --workers 8 --jobs 4 --deadline 60`. Both commits proved all 51 nights.

| Figure | 0.8.0 | 968fd7f8 |
|---|---|---|
| 27 hosting nights, median seconds | 1.9, 1.8, 1.8 | 1.9, 1.7, 1.8 |
| Their longest | 13.9, 11.9, 12.7 | 14.8, 12.0, 12.8 |
| 24 mixed nights, median seconds | 8.5, 7.8, 8.4 | 8.7, 7.8, 8.1 |
| Their longest | 28.0, 25.1, 27.0 | 24.0, 21.7, 22.4 |
| Their moves, equal in all runs | 6,390 | 6,443 |

## The usual night, at 9d4aa463

The same, with the seeds 9221 and 9222. Both commits proved all 51 nights. The longest night is shorter, but the moves have risen by 3.6%. Which change costs them is unknown.

| Figure | 0.8.0 | 9d4aa463 |
|---|---|---|
| 27 hosting nights, median seconds | 2.0, 1.8, 1.7 | 1.8, 2.0, 1.8 |
| Their longest | 5.1, 4.6, 4.5 | 4.9, 4.9, 4.8 |
| 24 mixed nights, median seconds | 8.6, 8.2, 8.1 | 7.8, 8.1, 8.0 |
| Their longest | 29.9, 28.1, 29.0 | 18.4, 17.6, 17.7 |
| Their moves, equal in all runs | 6,549 | 6,784 |

## Two pools, at d898c2ae

`bench/generate --suite region --seed 9301`. Both ran at once, each with `--workers 16 --deadline 300s`. The hosts were proven, and the plans equal in all runs, so each pool is one sample of the moves.

| Pool | Figure | 0.8.0 | d898c2ae |
|---|---|---|---|
| `cloud-noise-t4`, 10,000 VMs on 1,233 hosts | Moves | 9,173 | 4,606 |
| | Seconds | 222, 217, 208 | 216, 179, 184 |
| `dedicated-catalog-t1`, 30,000 VMs on 3,592 hosts | Moves | 6,720 | 4,819 |
| | Seconds | 38, 41, 34 | 25, 28, 27 |

0.8.0 needs 4,988 and 4,712 moves on one more host, so both new plans are within 1.03 times that. Each table of hosts against moves has lost a row: within 1,239 hosts, the first pool now has 3,544 moves instead of 3,014.
