package com.rakestone.gateway.monitoring;

import static java.net.HttpURLConnection.HTTP_BAD_METHOD;
import static java.net.HttpURLConnection.HTTP_INTERNAL_ERROR;
import static java.net.HttpURLConnection.HTTP_OK;
import static java.net.HttpURLConnection.HTTP_UNAUTHORIZED;
import static java.net.HttpURLConnection.HTTP_UNAVAILABLE;
import static java.util.concurrent.CompletableFuture.completedFuture;

import java.nio.ByteBuffer;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import org.eclipse.jetty.http.HttpFields;
import org.eclipse.jetty.http.HttpHeader;
import org.eclipse.jetty.io.Connection;
import org.eclipse.jetty.server.Handler;
import org.eclipse.jetty.server.Request;
import org.eclipse.jetty.util.Callback;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Passes Jetty's requests to the router and writes its responses, without waiting for a client or a stage. */
final class HttpHandler extends Handler.Abstract {
    private static final Logger LOG = LoggerFactory.getLogger(HttpHandler.class);

    private final RequestRouter router;
    private final BrowserPolicy browserPolicy;
    private final ConnectionLimiter limiter;

    HttpHandler(RequestRouter router, BrowserPolicy browserPolicy, ConnectionLimiter limiter) {
        this.router = router;
        this.browserPolicy = browserPolicy;
        this.limiter = limiter;
    }

    @Override
    public boolean handle(Request request, org.eclipse.jetty.server.Response output, Callback callback) {
        var unused = answerRequest(request)
                .exceptionally(failure -> describeFailure(request, failure))
                .thenAccept(response -> writeResponse(request, response, output, callback))
                .exceptionally(failure -> {
                    callback.failed(failure);
                    return null;
                });
        return true;
    }

    private CompletableFuture<Response> answerRequest(Request request) {
        String authorization = Objects.requireNonNullElse(request.getHeaders().get(HttpHeader.AUTHORIZATION), "");
        return switch (request.getMethod()) {
            case "GET", "HEAD" -> router.routeRequest(Request.getPathInContext(request), authorization);
            case "OPTIONS" -> completedFuture(Response.ofText(HTTP_OK, ""));
            default -> completedFuture(Response.ofText(HTTP_BAD_METHOD, "every endpoint is read-only"));
        };
    }

    private void writeResponse(
            Request request, Response response, org.eclipse.jetty.server.Response output, Callback callback) {
        HttpFields.Mutable headers = output.getHeaders()
                .put(HttpHeader.ALLOW, "GET, HEAD, OPTIONS")
                .put(HttpHeader.CONTENT_TYPE, response.contentType());
        if (response.statusCode() == HTTP_UNAUTHORIZED) {
            headers.put(HttpHeader.WWW_AUTHENTICATE, "Bearer");
        }
        browserPolicy.addHeaders(request.getHeaders(), headers);
        output.setStatus(response.statusCode());
        Connection connection = request.getConnectionMetaData().getConnection();
        limiter.setUnsentBytes(connection, response.body().length);
        output.write(
                true,
                ByteBuffer.wrap(response.body()),
                Callback.from(() -> limiter.setUnsentBytes(connection, 0), callback));
    }

    private static Response describeFailure(Request request, Throwable failure) {
        if (failure instanceof TimeoutException || failure.getCause() instanceof TimeoutException) {
            return Response.ofText(HTTP_UNAVAILABLE, "the engine or sequencer stage did not answer before the timeout");
        }
        LOG.error("The HTTP request for {} failed", request.getHttpURI().getPath(), failure);
        return Response.ofText(HTTP_INTERNAL_ERROR, "the request failed; see the gateway's log");
    }
}
