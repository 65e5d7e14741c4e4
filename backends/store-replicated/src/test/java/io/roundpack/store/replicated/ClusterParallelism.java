package io.roundpack.store.replicated;

import com.google.common.primitives.Ints;
import java.util.concurrent.ForkJoinPool;
import java.util.function.Predicate;
import org.junit.platform.engine.ConfigurationParameters;
import org.junit.platform.engine.support.hierarchical.ParallelExecutionConfiguration;
import org.junit.platform.engine.support.hierarchical.ParallelExecutionConfigurationStrategy;

/**
 * Runs one test for each core, within limits that JUnit's own strategies lack. A test of a cluster mostly waits for
 * timeouts, and uses about a quarter of a core.
 */
public final class ClusterParallelism
        implements ParallelExecutionConfigurationStrategy, ParallelExecutionConfiguration {
    private static final int MIN_THREAD_COUNT = 6;
    private static final int MAX_THREAD_COUNT = 18;
    private static final int KEEP_ALIVE_SECONDS = 30;

    @Override
    public ParallelExecutionConfiguration createConfiguration(ConfigurationParameters parameters) {
        return this;
    }

    @Override
    public int getParallelism() {
        return Ints.constrainToRange(Runtime.getRuntime().availableProcessors(), MIN_THREAD_COUNT, MAX_THREAD_COUNT);
    }

    @Override
    public int getMinimumRunnable() {
        return getParallelism();
    }

    @Override
    public int getMaxPoolSize() {
        return getParallelism();
    }

    @Override
    public int getCorePoolSize() {
        return getParallelism();
    }

    @Override
    public int getKeepAliveSeconds() {
        return KEEP_ALIVE_SECONDS;
    }

    /** A test that blocks gets no further thread. */
    @Override
    public Predicate<? super ForkJoinPool> getSaturatePredicate() {
        return pool -> true;
    }
}
