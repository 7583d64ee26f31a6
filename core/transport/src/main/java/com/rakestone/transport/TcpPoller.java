package com.rakestone.transport;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.SelectableChannel;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import org.agrona.CloseHelper;

/** A selector whose keys carry the callback to run when they are ready. */
final class TcpPoller implements Poller {
    private final Selector selector;

    TcpPoller() {
        try {
            selector = Selector.open();
        } catch (IOException cause) {
            throw new UncheckedIOException("cannot open a selector", cause);
        }
    }

    /** {@code poller} is a TcpPoller, or a view of one. */
    static SelectionKey register(Poller poller, SelectableChannel channel, int operations, Runnable onReady) {
        if (poller instanceof ListeningPoller view) {
            return register(view.parent(), channel, operations, () -> {
                onReady.run();
                view.listener().run();
            });
        }
        return ((TcpPoller) poller).register(channel, operations, onReady);
    }

    SelectionKey register(SelectableChannel channel, int operations, Runnable onReady) {
        if (channel.keyFor(selector) != null) {
            // The channel was detached from this poller, and only a select removes its canceled key.
            poll();
        }
        try {
            return channel.register(selector, operations, onReady);
        } catch (ClosedChannelException cause) {
            throw new IllegalStateException("cannot attach a closed channel", cause);
        }
    }

    @Override
    public void poll() {
        try {
            if (!selector.keys().isEmpty()) {
                selector.selectNow(TcpPoller::runCallback);
            }
        } catch (IOException cause) {
            throw new UncheckedIOException("select failed", cause);
        }
    }

    @Override
    public void await(long timeoutMs) {
        try {
            selector.select(TcpPoller::runCallback, Math.max(1, timeoutMs));
        } catch (IOException cause) {
            throw new UncheckedIOException("select failed", cause);
        }
    }

    @Override
    public void wake() {
        selector.wakeup();
    }

    @Override
    public void close() {
        CloseHelper.quietClose(selector);
    }

    private static void runCallback(SelectionKey key) {
        ((Runnable) key.attachment()).run();
    }
}
