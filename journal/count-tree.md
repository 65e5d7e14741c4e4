# Count trees

## Problem

Release 0.1.0 left 24 of the 81 fleet nights of seeds 1 to 3 open after 60 s on 8 workers. On 23 of them the LP estimate
already rounded up to the placement, and only the proof failed: the pricing tree enumerates near-equal VMs one by one. A
general solver that branched on class counts had proven 11 of 16 with the same prices.

Work is in milliseconds of work units on one thread. Means are geometric, with 10 ms added to each value, unless they are
called arithmetic. All tuning used seeds 1 to 3.

## What to branch on

54 fleet nights whose LP is above the volume bound or that took the release more than 3.6 s, with prices from 3 s of column
generation, one repair pass each, and a limit of 1,500 ms. The three `analytics` nights have no classes and are left out.

| Change, by itself | Finished | Mean |
|---|---|---|
| Nested classes and unit rows, pseudo-costs after two strong branchings | 54 | 29 |
| A fixed priority (the largest class first) instead of pseudo-costs | 20 | 788 |
| No unit rows | 37 | 211 |
| Also each dimension's own classes, as in the probe | 54 | 30 |
| A plain k-d tree instead of catalogue clusters at the top (kept: simpler) | 54 | 28 |
| One strong branching per candidate (kept) / six | 54 / 53 | 22 / 49 |
| The score times the class's total price to the power 0.5 / 1 | 53 / 49 | 34 / 53 |
| Price as a dimension of the k-d tree with weight 0 / 3 | 54 / 54 | 29 / 29 |

We expected the classes to matter most. They hardly do: any reasonable hierarchy works. What matters is a row that the probe did
not have. Where sizes cluster, the row counts each VM in units of one cluster's size, and one branch on it shows that 49
units fit and 50 do not. The classes alone need a whole enumeration to see that, like any knapsack whose sizes share a divisor.
So the certificate lists weighted rows, not sets.

The first version closed all 24 open nights in 9 to 6,525 nodes, and also the trace-derived nights that had needed
projections or usable capacities (23 to 3,077 nodes). The solver therefore produces neither any more.

## Unconverged prices

Prices from 0.1 s of column generation had trees of 500 ms and more where those from 1.5 s had 5 to 30 ms. Small VMs carry
noise, and a pattern of 28 of them adds it up to the threshold. The paths showed long chains of splits on classes of two or three
VMs with an almost constant LP value.

108 price vectors, from 0.3 s and 0.7 s of column generation, with a limit of 400 ms. Success means that the pass finished and
the repaired prices still proved the bound.

| Change | Successes | Arithmetic mean |
|---|---|---|
| 70% of the slack on the threshold | 88 | 91 |
| By itself: units only from clusters with a gap on both sides | 88 | 75 |
| By itself: 40% on the threshold, and 40% in 100 discounts on the types of open nodes | 102 | 54 |
| The same with 20% / 60% on the threshold | 100 / 98 | 64 / 58 |
| Discounts and separate clusters | 103 | 45 |
| Also units from clusters of prices | 102 | 37 |
| Also units in dimensions from 80% utilization on, instead of 90% (kept) | 103 | 34 |

These did nothing or harm: strong branching at every node of the top 3 or 6 levels (mean 95 and 120 against 91), preferring large
classes (97, and 207 with twice the exponent), and ignoring the fractional part in the pseudo-costs (99).

At 10,000 VMs, 100 discounts fall on too few types. With one per five types, a proof two hosts below the LP took 3.8 s on
`dedicated-overhead` and 1.6 s on `compute-optimized`; with 100, neither finished in 8 s.

## Heavy tails of the tree size

Converged prices are the same in every attempt, and so was their tree. `cloud-groups` of seed 1 took 34 s in one run and 57 ms
from other prices of the same value. Each attempt now drops a random half of the unit rows. Over 53 nights and six solver seeds, in
virtual time, runs still open after 5 s fell from three to none, and the mean work from 0.95 s to 0.91 s (geometric, 0.3 s added).

## Mistakes

- The first prover gave one pass two thirds of its task. It spent them on unconverged prices and then declared the tree too
  large: 51 of 57 nights closed in 6 s of virtual time. It now alternates slices of LP and of proof.
- Passes from a loose to a tight threshold shared one price vector. The discounts of the loose pass stayed in it, so `in-memory`
  at 10,000 VMs stopped at 3,156 of 3,165 although its tight tree takes 0.8 s. Loose passes are not even cheaper there.
- Weights of up to 1,000 multiply the LP's rounding errors. A count looked fractional at its own bound, the split narrowed
  nothing, and `cloud-noise` at 10,000 VMs descended until the heap was full. A split must now narrow both children. The last
  child also takes over its parent's LP, so a chain of them needs no memory.
- A pivot of 1e-9 gave an objective of -59,015 and duals that no integer rounding confirmed. The tolerances are now 1e-7, and
  an unconfirmed LP restarts from the slack basis.

## The checker

An own branch and bound in the verifier would have needed a second LP solver, and its tree could be far larger than the
solver's. It checks a stream of multipliers instead, from the solver as an untrusted producer. Unlike the replay of a packing
task, that stream follows from the certificate alone, so any later build can produce it.

## Where it loses

Without classes a node costs 30 µs against the pricing tree's 0.2 µs, and the trees are no smaller. It did not finish in 3 s on the
`analytics` nights, on archetypes or on heavy tails, so the pricing tree stays for those.
