package io.roundpack.store.replicated;

/** Told when this master starts and stops leading. The calls alternate, on one thread that they may block. */
public interface LeadershipListener {
    /** The {@code RunCatalog} is usable. {@code term} exceeds the term of every earlier leader of the cluster. */
    void onLeadershipGained(long term);

    void onLeadershipLost();
}
