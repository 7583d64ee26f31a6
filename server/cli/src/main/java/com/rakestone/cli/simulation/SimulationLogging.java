package com.rakestone.cli.simulation;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.encoder.PatternLayoutEncoder;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.core.OutputStreamAppender;
import org.slf4j.LoggerFactory;

/** Turns the log off, or makes it show simulated time and hosts. */
final class SimulationLogging {
    private SimulationLogging() {}

    static void configureLogging(boolean isTraced) {
        Logger root = (Logger) LoggerFactory.getLogger(Logger.ROOT_LOGGER_NAME);
        root.setLevel(isTraced ? Level.INFO : Level.OFF);
        if (isTraced) {
            ((Logger) LoggerFactory.getLogger("com.rakestone.simulation")).setLevel(Level.DEBUG);
        }
        if (isTraced && root.getAppender("STDERR") instanceof OutputStreamAppender<ILoggingEvent> appender) {
            PatternLayoutEncoder encoder = new PatternLayoutEncoder();
            encoder.setContext(root.getLoggerContext());
            encoder.setPattern("%9X{time_us} us %-11X{host} %msg%n");
            encoder.start();
            appender.setEncoder(encoder);
        }
    }
}
