package io.roundpack.runtime;

import ch.qos.logback.classic.LoggerContext;
import ch.qos.logback.classic.spi.LogbackServiceProvider;

/** Starts Logback for {@link Logging}. The searches for a provider and a configuration would open every jar. */
public final class UnconfiguredLogback extends LogbackServiceProvider {
    @Override
    public void initialize() {
        LoggerContext context = (LoggerContext) getLoggerFactory();
        context.setMDCAdapter(getMDCAdapter());
        context.start();
    }
}
