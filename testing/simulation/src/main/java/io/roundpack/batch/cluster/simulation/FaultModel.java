package io.roundpack.batch.cluster.simulation;

/**
 * The random faults of a simulated cluster. Rates are per worker and second.
 *
 * @param killRate a killed worker loses its cache and restarts two seconds later
 * @param pauseRate a pause lasts up to twice the lease timeout, so that about half of the paused workers lose the lease
 * @param attemptFailureProbability the probability that an attempt fails although its task is valid
 * @param slowMachineFraction the fraction of machines that run at a tenth of their speed
 */
public record FaultModel(
        double killRate, double pauseRate, double attemptFailureProbability, double slowMachineFraction) {
    public static final FaultModel NONE = new FaultModel(0, 0, 0, 0);
}
