# The headroom balancer's sum could depend on the JDK

**Found by** a model that reviewed the proofs. No run has shown it.

**Cause.** `HeadroomBalancer` compared two results of `DoubleStream.sum`, whose error compensation is unspecified. Attempts on two JDKs could end after different passes.

**Fix.** It adds the risks in index order, which the language specifies exactly.

**Test.** `RiskSumTest` fails with the compensated sum. `HeadroomBalancerTest` covers the balancer.
