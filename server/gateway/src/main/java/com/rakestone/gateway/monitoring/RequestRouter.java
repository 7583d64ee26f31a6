package com.rakestone.gateway.monitoring;

import static java.net.HttpURLConnection.HTTP_NOT_FOUND;
import static java.net.HttpURLConnection.HTTP_OK;
import static java.net.HttpURLConnection.HTTP_UNAVAILABLE;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.rakestone.admin.AdminJson;
import com.rakestone.admin.status.ReplicaStatus;
import com.rakestone.gateway.metrics.ProbeCollector;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.webjars.WebJarVersionLocator;

/** Answers the GET requests of one replica without blocking. No request changes anything. Thread-safe. */
final class RequestRouter {
    private static final String BEARER_PREFIX = "Bearer ";

    /** Bounds the formatting work, whatever the request rate. */
    private static final Duration MAX_RESPONSE_AGE = Duration.ofMillis(200);

    private final MonitoringOptions options;
    private final Executor formatter;
    private final Sampler sampler;
    private final ClusterPoller poller;
    private final MetricsExporter metricsExporter;
    private final ResultCache<Response> replicaResponses;
    private final ResultCache<Response> clusterResponses;

    /** {@code formatter} builds the large responses, so that a probe on {@code executor} never waits for one. */
    RequestRouter(MonitoringOptions options, ProbeCollector probes, Executor executor, Executor formatter) {
        this.options = options;
        this.formatter = formatter;
        sampler = new Sampler(options, executor);
        poller = new ClusterPoller(options, formatter);
        metricsExporter = new MetricsExporter(options, probes);
        Duration responseTimeout = options.sampleTimeout().multipliedBy(3);
        replicaResponses = new ResultCache<>(System::nanoTime, MAX_RESPONSE_AGE, responseTimeout);
        clusterResponses = new ResultCache<>(System::nanoTime, MAX_RESPONSE_AGE, responseTimeout);
    }

    /** Makes the stages load the classes of a sample and a scan before they carry orders. The executor must be running. */
    void warmUpStages() {
        var unused = sampler.requestSample()
                .thenCompose(sample -> options.exposureCollector().get())
                .thenComposeAsync(report -> options.activityCollector().get(), formatter);
    }

    /** {@code authorization} is empty if the request has no such header. */
    CompletableFuture<Response> routeRequest(String path, String authorization) {
        return switch (path) {
            case "/livez" -> sampler.requestSample().thenApply(sample -> Response.ofText(HTTP_OK, "live"));
            case "/readyz" -> sampler.requestSample().thenApply(sample -> describeReadiness(sample.status()));
            case "/metrics" ->
                isAuthorized(authorization)
                        ? exportMetrics(!authorization.isEmpty())
                        : completedFuture(Response.UNAUTHORIZED);
            case "/api/replica" ->
                isAuthorized(authorization) ? describeReplica(authorization) : completedFuture(Response.UNAUTHORIZED);
            case "/api/status" ->
                isAuthorized(authorization) ? describeCluster(authorization) : completedFuture(Response.UNAUTHORIZED);
            default -> completedFuture(getStaticResponse(path));
        };
    }

    private Response getStaticResponse(String path) {
        return switch (path) {
            case "/api/cluster" ->
                Response.ofJson(AdminJson.MAPPER, ClusterView.fromConfiguration(options.configuration()));
            case "/" -> Response.ofResource("index.html", "text/html");
            case "/page.css" -> Response.ofResource("page.css", "text/css");
            case "/main.js",
                    "/poller.js",
                    "/history.js",
                    "/summary.js",
                    "/panels.js",
                    "/chart.js",
                    "/elements.js",
                    "/update.js" -> Response.ofResource(path.substring(1), "text/javascript");
            case "/uPlot.min.css" -> Response.ofResource(locateChartLibraryFile(path), "text/css");
            case "/uPlot.iife.min.js" -> Response.ofResource(locateChartLibraryFile(path), "text/javascript");
            default -> Response.ofText(HTTP_NOT_FOUND, "unknown path; expected /, /metrics, /livez or /readyz");
        };
    }

    private static String locateChartLibraryFile(String path) {
        return "/" + new WebJarVersionLocator().fullPath("uplot", "dist" + path);
    }

    private boolean isAuthorized(String authorization) {
        return authorization.isEmpty()
                || (authorization.startsWith(BEARER_PREFIX)
                        && options.isViewKey().test(authorization.substring(BEARER_PREFIX.length())));
    }

    private CompletableFuture<Response> exportMetrics(boolean hasViewKey) {
        return replicaResponses.getResult(
                hasViewKey ? "restricted metrics" : "public metrics",
                () -> sampler.requestView(true)
                        .thenCompose(view -> options.activityCollector()
                                .get()
                                .thenApplyAsync(
                                        activity -> metricsExporter.exportMetrics(view, activity, hasViewKey),
                                        formatter)));
    }

    private CompletableFuture<Response> describeReplica(String authorization) {
        boolean hasViewKey = !authorization.isEmpty();
        return replicaResponses.getResult(
                hasViewKey ? "restricted" : "public",
                () -> sampler.requestView(hasViewKey).thenApplyAsync(view -> formatView(view, hasViewKey), formatter));
    }

    private CompletableFuture<Response> describeCluster(String authorization) {
        return clusterResponses.getResult(
                authorization,
                () -> completedFuture(authorization)
                        .thenComposeAsync(header -> poller.pollReplicas(header, describeReplica(header)), formatter));
    }

    private static Response formatView(ReplicaView view, boolean hasViewKey) {
        return Response.ofJson(hasViewKey ? AdminJson.MAPPER : PublicJson.MAPPER, view.trimAccounts());
    }

    private static Response describeReadiness(ReplicaStatus status) {
        return status.replication().isCaughtUp()
                ? Response.ofText(HTTP_OK, "ready: " + status.role())
                : Response.ofText(HTTP_UNAVAILABLE, "not caught up with a primary: " + status.role());
    }
}
