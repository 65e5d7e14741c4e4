package io.roundpack.runtime;

import static java.nio.charset.StandardCharsets.UTF_8;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.LoggerContext;
import ch.qos.logback.classic.encoder.JsonEncoder;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.core.OutputStreamAppender;
import java.io.OutputStream;
import java.io.PrintStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.bridge.SLF4JBridgeHandler;

/** The process's log: one JSON object per line. It is configured in code because parsing XML slows start-up. */
public final class Logging {
    private static final String APPENDER_NAME = "json";

    private Logging() {}

    /** Discards all later log records. */
    public static void endLog() {
        getContext().getLogger(Logger.ROOT_LOGGER_NAME).detachAppender(APPENDER_NAME);
    }

    /** Sends all later log records to {@code output}. ROUNDPACK_LOG_LEVEL sets the level of Roundpack's loggers. */
    public static void redirectLog(OutputStream output) {
        System.setProperty("slf4j.internal.verbosity", "WARN");
        System.setProperty(LoggerFactory.PROVIDER_PROPERTY_KEY, UnconfiguredLogback.class.getName());
        LoggerContext context = getContext();
        OutputStreamAppender<ILoggingEvent> appender = new OutputStreamAppender<>();
        appender.setContext(context);
        appender.setName(APPENDER_NAME);
        appender.setEncoder(createEncoder(context));
        // The appender would stop for good at a failed write, which a PrintStream ignores.
        appender.setOutputStream(new PrintStream(output, /* autoFlush= */ false, UTF_8));
        appender.start();

        var rootLogger = context.getLogger(Logger.ROOT_LOGGER_NAME);
        rootLogger.detachAndStopAllAppenders();
        rootLogger.addAppender(appender);
        rootLogger.setLevel(Level.WARN);
        context.getLogger("io.roundpack").setLevel(Level.toLevel(System.getenv("ROUNDPACK_LOG_LEVEL"), Level.INFO));
        context.getLogger("io.roundpack.audit").setLevel(Level.INFO);
        // These log a stack trace for every heartbeat to a master that is down.
        context.getLogger("org.apache.ratis.server.leader").setLevel(Level.ERROR);
        context.getLogger("org.apache.ratis.server.impl.LeaderElection").setLevel(Level.ERROR);
        // gRPC uses java.util.logging.
        SLF4JBridgeHandler.removeHandlersForRootLogger();
        SLF4JBridgeHandler.install();
    }

    private static LoggerContext getContext() {
        // SLF4J initializes under this lock, and meanwhile gives other threads a substitute.
        synchronized (LoggerFactory.class) {
            return (LoggerContext) LoggerFactory.getILoggerFactory();
        }
    }

    private static JsonEncoder createEncoder(LoggerContext context) {
        JsonEncoder encoder = new JsonEncoder();
        encoder.setContext(context);
        encoder.setWithFormattedMessage(true);
        encoder.setWithMessage(false);
        encoder.setWithArguments(false);
        encoder.setWithContext(false);
        encoder.setWithNanoseconds(false);
        encoder.setWithSequenceNumber(false);
        encoder.start();
        return encoder;
    }
}
