package io.roundpack.verifier.certificate;

/** The part of a well-formed certificate that only a search can prove. */
public sealed interface Claim permits Knapsack, PricingClaims, CountClaim, PoolClaim {
    /** Returns the child count of the root of the certificate's bound tree. */
    int getRootChildCount();
}
