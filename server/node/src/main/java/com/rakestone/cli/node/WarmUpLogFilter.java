package com.rakestone.cli.node;

import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.core.filter.Filter;
import ch.qos.logback.core.spi.FilterReply;
import com.rakestone.warmup.WarmUp;

/** Drops the log records of the warm-up cluster, which an operator would mistake for real takeovers. */
public final class WarmUpLogFilter extends Filter<ILoggingEvent> {
    @Override
    public FilterReply decide(ILoggingEvent event) {
        return WarmUp.THREAD_NAME.equals(event.getThreadName()) ? FilterReply.DENY : FilterReply.NEUTRAL;
    }
}
