package com.rakestone.gateway.monitoring;

import static java.net.HttpURLConnection.HTTP_OK;
import static java.net.HttpURLConnection.HTTP_UNAUTHORIZED;
import static java.net.HttpURLConnection.HTTP_UNAVAILABLE;

import com.rakestone.admin.AdminJson;
import com.rakestone.admin.VersionedJson;
import com.rakestone.transport.tls.TlsProvider;
import java.io.IOException;
import java.net.InetAddress;
import java.net.URI;
import java.net.URISyntaxException;
import java.net.URL;
import java.net.UnknownHostException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLParameters;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.ObjectReader;

/** Builds the {@link PageView} from {@code /api/replica} of every replica of every group. Thread-safe. */
final class ClusterPoller {
    private static final Logger LOG = LoggerFactory.getLogger(ClusterPoller.class);

    /**
     * A frozen replica delays the page by this long. It starts when this replica's own response is ready, because every
     * replica is slow to format its first one.
     */
    private static final Duration PEER_TIMEOUT = Duration.ofMillis(800);

    private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(4);

    private static final Response NO_ANSWER = Response.ofText(HTTP_UNAVAILABLE, "");

    /** Initialized at first use, since a gateway whose page nobody opens does not need it. */
    private static final class LazyInstances {
        /** During a rolling upgrade, a replica can report more or fewer fields. */
        static final ObjectReader VIEW_READER = VersionedJson.createTolerantReader(ReplicaView.class);
    }

    interface NameResolver {
        InetAddress resolveName(String host) throws UnknownHostException;
    }

    private final MonitoringOptions options;
    private final Executor formatter;
    private @Nullable HttpClient client;

    ClusterPoller(MonitoringOptions options, Executor formatter) {
        this.options = options;
        this.formatter = formatter;
    }

    /**
     * Returns the page's view, or a replica's refusal of the view key.
     *
     * @param authorization the caller's Authorization header, which each replica checks itself; empty if there is none
     * @param localResponse this replica's {@code /api/replica}
     */
    CompletableFuture<Response> pollReplicas(String authorization, CompletableFuture<Response> localResponse) {
        Map<ClusterView.Replica, CompletableFuture<Response>> responses = new LinkedHashMap<>();
        for (ClusterView.Replica replica :
                ClusterView.fromConfiguration(options.configuration()).replicas()) {
            boolean isLocal = replica.groupId() == options.groupId() && replica.replicaId() == options.replicaId();
            CompletableFuture<Response> response = isLocal ? localResponse : fetchView(replica, authorization);
            responses.put(replica, response.exceptionally(failure -> NO_ANSWER));
        }
        return localResponse
                .exceptionally(failure -> NO_ANSWER)
                .thenCompose(local -> CompletableFuture.allOf(responses.values().stream()
                        .map(response ->
                                response.completeOnTimeout(NO_ANSWER, PEER_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS))
                        .toArray(CompletableFuture<?>[]::new)))
                .thenApplyAsync(completed -> mergeResponses(responses), formatter);
    }

    private CompletableFuture<Response> fetchView(ClusterView.Replica replica, String authorization) {
        return resolveUri(URI.create(replica.origin() + "/api/replica"), InetAddress::getByName)
                .thenCompose(uri -> sendRequest(uri, authorization));
    }

    /** The HTTP client refuses a host name with an underscore, which only a plaintext address can have. */
    static CompletableFuture<URI> resolveUri(URI uri, NameResolver resolver) {
        if (uri.getHost() != null) {
            return CompletableFuture.completedFuture(uri);
        }
        return CompletableFuture.supplyAsync(() -> {
            try {
                URL url = uri.toURL();
                String address = resolver.resolveName(url.getHost()).getHostAddress();
                return new URI(uri.getScheme(), null, address, url.getPort(), uri.getPath(), null, null);
            } catch (IOException | URISyntaxException failure) {
                throw new CompletionException(failure);
            }
        });
    }

    private CompletableFuture<Response> sendRequest(URI uri, String authorization) {
        HttpRequest.Builder request = HttpRequest.newBuilder(uri).timeout(REQUEST_TIMEOUT);
        if (!authorization.isEmpty()) {
            request.header("Authorization", authorization);
        }
        return getOrCreateClient()
                .sendAsync(request.build(), HttpResponse.BodyHandlers.ofByteArray())
                .thenApply(response -> new Response(response.statusCode(), Response.JSON_TYPE, response.body()));
    }

    private synchronized HttpClient getOrCreateClient() {
        if (client == null) {
            client = HttpClient.newBuilder()
                    .version(HttpClient.Version.HTTP_1_1)
                    .proxy(HttpClient.Builder.NO_PROXY)
                    .sslContext(options.tls().getAuthorities().createSslContext())
                    .sslParameters(new SSLParameters(null, new String[] {TlsProvider.PROTOCOL}))
                    .build();
        }
        return client;
    }

    private Response mergeResponses(Map<ClusterView.Replica, CompletableFuture<Response>> responses) {
        if (responses.values().stream().anyMatch(response -> response.join().statusCode() == HTTP_UNAUTHORIZED)) {
            return Response.UNAUTHORIZED;
        }
        List<GroupSamples> groups = options.configuration().groups().stream()
                .map(group -> GroupSamples.fromViews(
                        group,
                        responses.entrySet().stream()
                                .filter(entry -> entry.getKey().groupId() == group.id())
                                .map(entry -> parseView(
                                        entry.getKey(), entry.getValue().join()))
                                .toList()))
                .toList();
        return Response.ofJson(AdminJson.MAPPER, PageView.fromSamples(options.configuration(), groups));
    }

    private static Optional<ReplicaView> parseView(ClusterView.Replica replica, Response response) {
        try {
            return response.statusCode() == HTTP_OK
                    ? Optional.of(LazyInstances.VIEW_READER.readValue(response.body()))
                    : Optional.empty();
        } catch (JacksonException failure) {
            LOG.warn("The response of {} is not a replica's view: {}", replica.origin(), failure.getOriginalMessage());
            return Optional.empty();
        }
    }
}
