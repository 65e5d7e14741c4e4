# An LP value next to an integer, and refuted prices

## The master

Three nights need their LP to four digits. After exact pricing, the proximal master gave 389.979 on `measured-bind5-k03`
(best placement 391), 297.008 on `new_class1` and 252.990 on `panigrahy_class1` (best 254). The reference estimate of 390.03 for
the first was too high: no plain LP proves 391. The last was a stall, as HiGHS gave 253.015 on the same columns, and 8,000
more proximal updates had gained only 0.013.

The root now also has an interior-point master with a dense Cholesky factorization: 11 to 18 iterations and 0.5 s per solve
at 1,000 rows. It keeps a proximal term. Solves until a certificate, by its step size:

| Step size | `measured-bind5-k03` | `new_class1` | `panigrahy_class1` |
|---|---|---|---|
| 0.3 | 3 | 2 | 9 |
| 1 | 4 | 3 | 4 |
| 3 (chosen) | 4 | 4 | 3 |
| 10 | 5 | 5 | 2 |

## Cuts

| LP value | No cuts | All violated triples | Odd sets by tabu search |
|---|---|---|---|
| `measured-bind5-k03` | 389.979 | 390.006 | 390.011 |
| `new_class1` | 297.008 | 297.071 | 297.10 |
| `new_class3` | 314.557 | 314.557 | not run |
| `new_class4` | 375.516 | not run | 375.526 |

Cuts gain little, because the support of these solutions has few short odd cycles. They decide one night, and give a second
one ten times the slack. Pricing ignores them except at a load above the threshold, so they add no cost per node.

## Refutation

One load above the threshold discards a whole tree. At first the next prover started over with new prices, which had new
counterexamples: `measured-bind5-k05` was refuted three times and proven after 25 s of simulated rounds on 32 slots.

Lowering prices keeps every searched subtree valid, as long as the threshold stays. So a search can repair each
counterexample and go on. On that night the repairs in one prover cost 0.006 to 0.011 of 0.62 hosts of slack. After a refutation, heuristic
tasks repair the whole tree in hashed parts, and the merge takes the minimum of each price. The tree is searched twice, but
the proof needs no new record. The same night then had one refutation and took 16 s.
