package com.rakestone.gateway.monitoring;

import static java.net.HttpURLConnection.HTTP_BAD_METHOD;
import static java.net.HttpURLConnection.HTTP_INTERNAL_ERROR;
import static java.net.HttpURLConnection.HTTP_NOT_FOUND;
import static java.net.HttpURLConnection.HTTP_OK;
import static java.net.HttpURLConnection.HTTP_UNAUTHORIZED;
import static java.net.HttpURLConnection.HTTP_UNAVAILABLE;

import com.rakestone.admin.status.ReplicaStatus;
import com.rakestone.gateway.monitoring.SampleCache.TimedSample;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpHandler;
import java.io.IOException;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Answers the HTTP requests of one replica. No request changes anything. Thread-safe. */
final class RequestRouter implements HttpHandler {
    private static final Logger LOG = LoggerFactory.getLogger(RequestRouter.class);
    private static final String BEARER_PREFIX = "Bearer ";

    private final MonitoringOptions options;
    private final SampleCache samples;
    private final ClusterView cluster;
    private final BrowserPolicy browserPolicy;
    private final MetricsExporter metricsExporter;

    RequestRouter(MonitoringOptions options) {
        this.options = options;
        samples = new SampleCache(options.sampleCollector(), System::nanoTime, options.sampleTimeout());
        cluster = ClusterView.fromConfiguration(options.configuration());
        browserPolicy = new BrowserPolicy(cluster);
        metricsExporter = new MetricsExporter(options);
    }

    @Override
    public void handle(HttpExchange exchange) throws IOException {
        try (exchange) {
            browserPolicy.addHeaders(exchange);
            answerRequest(exchange).sendTo(exchange);
        }
    }

    private Response answerRequest(HttpExchange exchange) {
        exchange.getResponseHeaders().set("Allow", "GET, HEAD, OPTIONS");
        try {
            return switch (exchange.getRequestMethod()) {
                case "GET", "HEAD" -> routeRequest(exchange);
                case "OPTIONS" -> Response.ofText(HTTP_OK, "");
                default -> Response.ofText(HTTP_BAD_METHOD, "every endpoint is read-only");
            };
        } catch (RuntimeException failure) {
            LOG.error("The HTTP request for {} failed", exchange.getRequestURI().getRawPath(), failure);
            return Response.ofText(HTTP_INTERNAL_ERROR, "the request failed; see the gateway's log");
        }
    }

    private Response routeRequest(HttpExchange exchange) {
        String path = exchange.getRequestURI().getPath();
        return switch (path) {
            case "/metrics" -> answerFromSample(timed -> metricsExporter.exportMetrics(timed.sample()));
            case "/livez" -> answerFromSample(timed -> Response.ofText(HTTP_OK, "live"));
            case "/readyz" ->
                answerFromSample(timed -> describeReadiness(timed.sample().status()));
            case "/api/cluster" -> Response.ofJson(cluster);
            case "/api/replica" -> describeReplica(exchange);
            case "/" -> Response.ofResource("index.html", "text/html");
            case "/page.css" -> Response.ofResource("page.css", "text/css");
            case "/main.js", "/model.js", "/panels.js", "/chart.js", "/elements.js" ->
                Response.ofResource(path.substring(1), "text/javascript");
            default -> Response.ofText(HTTP_NOT_FOUND, "unknown path; expected /, /metrics, /livez or /readyz");
        };
    }

    private Response describeReplica(HttpExchange exchange) {
        String authorization = exchange.getRequestHeaders().getFirst("Authorization");
        boolean hasViewKey = authorization != null
                && authorization.startsWith(BEARER_PREFIX)
                && options.isViewKey().test(authorization.substring(BEARER_PREFIX.length()));
        if (authorization != null && !hasViewKey) {
            exchange.getResponseHeaders().set("WWW-Authenticate", "Bearer");
            return Response.ofText(HTTP_UNAUTHORIZED, "the bearer token is not a current view key of this cluster");
        }
        return answerFromSample(timed -> Response.ofJson(ReplicaView.fromSample(timed, options.groupId(), hasViewKey)));
    }

    private static Response describeReadiness(ReplicaStatus status) {
        return status.replication().isCaughtUp()
                ? Response.ofText(HTTP_OK, "ready: " + status.role())
                : Response.ofText(HTTP_UNAVAILABLE, "not caught up with a primary: " + status.role());
    }

    private Response answerFromSample(Function<TimedSample, Response> responder) {
        return samples.awaitSample()
                .map(responder)
                .orElseGet(() -> Response.ofText(
                        HTTP_UNAVAILABLE,
                        "the engine or sequencer stage did not answer within "
                                + options.sampleTimeout().toMillis() + " ms"));
    }
}
