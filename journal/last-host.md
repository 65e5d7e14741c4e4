# The last host

## Problem

LP dives ended one host above the rounded-up LP on six nights. The question was whether those placements exist, and if so
how to find them.

## Do they exist?

A placement is an exact cover of the VMs by loads. We enumerated the loads of low reduced cost, ran belief propagation with
weights exp(-reduced cost / temperature), and lowered the temperature until the Bethe entropy reached zero. The mean host
count there estimates the best cover. It is a statistical estimate and no bound.

| Night | LP | Estimate | Target | Reading |
|---|---|---|---|---|
| `new_class3` | 314.53 | 314.83 | 315 | Exists, with little room |
| `uniform-bind5-k04` | 246.60 | about 246.9 | 247 | Probably exists, very rare |
| `new_class1` | 297.01 | 297.95 | 298 | On the edge |
| `panigrahy_class1` | 252.92 | 253.14 | 253 | Does not exist: the bound is short |
| `measured-bind5-k03` | 389.98 | above 390.03 | 390 | The bound is short |

The root prover later proved the last two. The LP values of `uniform-bind5-k04` and `panigrahy_class1` had stalled
([pattern-lp.md](pattern-lp.md)); they are 246.82 and 253.015.

## Which dive loses least?

Mean rise of (fixed hosts + LP of the rest) over three seeds, when that many VMs remain:

| Rule for fixing loads, `new_class3` | 500 | 200 | 100 | 25 | `new_class1`, 25 |
|---|---|---|---|---|---|
| Highest LP value, 8% per step | 0.129 | 0.393 | 0.550 | 0.747 | 2.68 |
| Highest LP value, 2% per step | 0.107 | 0.364 | 0.547 | 0.784 | 2.56 |
| Highest belief | 0.132 | 0.286 | 0.396 | 0.569 | 2.08 |
| Highest belief, temperature 1.5 times higher | 0.193 | 0.387 | 0.492 | 0.828 | 2.01 |
| Belief plus half the LP value | 0.109 | 0.270 | 0.388 | 0.568 | 1.84 |

Smaller LP steps gain nothing. Beliefs lose as much early and far less late, because they place the VMs with few good
loads first. Mixing in the LP was within the noise of three seeds and needs a second solver, so it was dropped.

## Beam search over beliefs

Estimate minus target at 110 remaining VMs, mean of eight seeds, on `uniform-bind5-k04`. Success needs about 0.03.

| Change, by itself | Result |
|---|---|
| Width 1 / 5 ms per level / 40 ms per level | 0.213 / 0.188 / 0.186 |
| At 40 ms: entropy target -0.05 / 0.06 / 0.2 per VM | 0.179 / 0.186 / 0.183 |
| At 40 ms: 10 sweeps per state instead of 3 | 0.177 |
| At 40 ms: 100 loads per VM instead of 30 | 0.171 |
| At 40 ms: 20 stages instead of 8 | 0.192 |

We expected width to matter most. It saturates at once; the load sample matters more. This night and `new_class1` (0.29)
stay out of reach by a margin that no setting approached.

On `measured-bind5-k05`, with six VMs per host, sampling is the limit: 0.3 ms per VM and iteration gave 0.148, and 1 ms gave
0.044 with three successes in eight. The spread between seeds (-0.02 to 0.18) is as large as the mean, so the tasks of a
round all start from one checkpoint and the merge keeps the best.

## Failures

- A bonus that evened out the number of sampled loads per VM made things worse (0.233 against 0.198), and the temperature
  diverged on heavy tails. Removed.
- With 25 loads per VM at six per host, no temperature reaches the entropy target, so the controller raised it without
  limit. The sample now grows with the load size, single-VM loads are always offered, and the temperature is capped.
- Tasks with equal samples followed the same path: three of seven seeds reached the same 86 VMs. Scores now carry noise.
- The estimate is pessimistic at the end: covers were found at up to +0.06. Host counts are integers, which concentrates
  the weight that the estimate spreads over a range.

## Finishing

From about 140 remaining VMs, 2 s of work, seven seeds:

| Method | `new_class3` | `measured-bind5-k05` |
|---|---|---|
| Local search from scratch | 1 | 0 |
| One wide beam on one sample | 5 | 0 |
| More stages, then beam to the end and local search from its result (kept) | 4 | 2 |

## LP stages beside beam stages

Estimate minus root LP at about 230 remaining VMs, one seed per cell (two for the beam):

| Stages down to 230 VMs | Heavy tails, 2.6 per host | Heavy tails, 3.8 | Catalogue, 3.7 | `measured-bind5-k05` | `new_class5` |
|---|---|---|---|---|---|
| Beam | 0.30, 0.33 | 0.46, 0.52 | 0.41, 0.47 | 0.38, 0.50 | 0.53, 0.54 |
| LP for the first third, then beam | 0.25 | 0.47 | 0.44 | 0.51 | 0.50 |
| LP | 0.21 | 0.59 | 0.34 | 0.49 | 0.75 |
| LP, preferring loads of large VMs | 0.35 | 0.71 | diverged | 0.43 | 0.57 |

No rule wins everywhere, so for a while every third staged dive used the LP alone. The preference for large VMs was dropped.

Two more failures came from generated fleets. With many almost free VMs the sample fills with variants of a few loads and
the estimate diverges; the run then stays with LP stages. With many equally good covers the entropy never falls, and the
temperature dropped to 1e-10, which emptied the sample; it now has a floor.

## Tuning the backtracking dive

Successful dives in 12 s of work on each of five nights with 2.4 to 3.5 VMs per host, summed:

| Change | Successes |
|---|---|
| 4 pricing moves, step 0.006 | 9 |
| 1 move and less local search | 18 |
| From there, by itself: fixing 3% per step instead of 7% / less noise / twice the iterations | 9 / 16 / 11 |
| From there, by itself: step 0.02 / 0.05 | 25 / 37 |

Many fast, rough dives beat few careful ones. One move is exhaustive for loads of three.

## Why 128 workers were no faster than one

On real machines the time to the optimum did not fall with the worker count: `new_class3` took 26-214 s on one worker and
84-92 s on 32, and `measured-bind5-k05` stayed open in eight of nine runs. Printing every task's estimate showed two causes.

- **No diversity.** On `new_class3`, 13 tasks reported the same estimate to three digits at every checkpoint. Noise on the
  scores does not help: a beam averages it out. Each search now scales every load's weight by a fixed random factor of up to
  e, and late stages get less work each so that there are more of them. The estimates then spread over 0.03, and 22
  simulated slots closed the night in the first search round instead of failing the whole dive.
- **Nothing pooled.** On `measured-bind5-k05` every task sampled its own small part of the loads, and all but one sample were
  thrown away. Each checkpoint now gets a round in which tasks only sample and the merge unites their loads. The estimate
  minus the target at 616 remaining VMs fell from +0.179 to -0.056, and at 230 from +0.067 to -0.105.

Pooling took `uniform-bind5-k04` to +0.07 at 233 VMs, where about 0 is needed.

The LP-only third dives were removed at the same time: they delayed these nights by 18 s each, and the backtracking dive
now has half of the slots where the LP is the better guide.
