package com.rakestone.transport.tls;

import com.rakestone.transport.tls.TrustedAuthorities.RejectedCertificateException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/** Computes one connection's handshake on another thread, in steps. A running step owns the engine and the buffers. */
final class TlsHandshake {
    private final RecordBuffers buffers;
    private final Supplier<SSLEngine> engineFactory;
    private final TlsProvider provider;
    private final Executor executor;
    private @Nullable RecordCodec codec;

    /** Completes with whether the handshake has finished. */
    private CompletableFuture<Boolean> step = CompletableFuture.completedFuture(false);

    private volatile boolean isReleased;

    TlsHandshake(RecordBuffers buffers, Supplier<SSLEngine> engineFactory, TlsProvider provider, Executor executor) {
        this.buffers = buffers;
        this.engineFactory = engineFactory;
        this.provider = provider;
        this.executor = executor;
    }

    /** Processes the received records, and then runs {@code wakeup}. */
    void startStep(Runnable wakeup) {
        step = CompletableFuture.supplyAsync(this::runStep, executor);
        var unused = step.whenComplete((isFinished, failure) -> wakeup.run());
    }

    boolean isStepRunning() {
        return !step.isDone();
    }

    /** Returns the codec if the last step, which must not be running, finished the handshake. */
    @Nullable
    RecordCodec findFinishedCodec() throws SSLException {
        try {
            return step.join() ? codec : null;
        } catch (CompletionException failure) {
            throw new SSLException("TLS handshake failed: " + describeFailure(failure), failure);
        }
    }

    /** Frees the engine and the buffers, once no step uses them. */
    void release() {
        isReleased = true;
        var unused = step.whenComplete((isFinished, failure) -> {
            if (codec != null) {
                codec.releaseEngine();
            }
            buffers.release();
        });
    }

    private boolean runStep() {
        if (isReleased) {
            return false;
        }
        if (codec == null) {
            codec = new RecordCodec(engineFactory.get(), provider, buffers);
        }
        try {
            return codec.advanceHandshake();
        } catch (SSLException failure) {
            throw new CompletionException(failure);
        }
    }

    private static String describeFailure(CompletionException failure) {
        for (Throwable cause = failure; cause != null; cause = cause.getCause()) {
            if (cause instanceof RejectedCertificateException) {
                return String.valueOf(cause.getMessage());
            }
        }
        return String.valueOf((failure.getCause() != null ? failure.getCause() : failure).getMessage());
    }
}
