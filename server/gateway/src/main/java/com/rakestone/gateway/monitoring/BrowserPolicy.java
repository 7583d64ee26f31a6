package com.rakestone.gateway.monitoring;

import com.rakestone.config.ClusterConfiguration;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.eclipse.jetty.http.HttpFields;

/** Lets a page that any replica served read this replica, and keeps other sites and injected markup from doing so. */
final class BrowserPolicy {
    /** The grammar of connect-src has no IPv6 literals, so it cannot list the replicas. */
    private static final String CONTENT_SECURITY_POLICY = "default-src 'none'; script-src 'self'; style-src 'self';"
            + " img-src data:; connect-src http: https:; base-uri 'none'; form-action 'none'; frame-ancestors 'none'";

    private final Supplier<ClusterConfiguration> configuration;

    BrowserPolicy(Supplier<ClusterConfiguration> configuration) {
        this.configuration = configuration;
    }

    void addHeaders(HttpFields requestHeaders, HttpFields.Mutable headers) {
        headers.put("Content-Security-Policy", CONTENT_SECURITY_POLICY);
        headers.put("X-Content-Type-Options", "nosniff");
        headers.put("Cache-Control", "no-store");
        String origin = requestHeaders.get("Origin");
        if (origin != null && isReplicaOrigin(origin)) {
            headers.put("Access-Control-Allow-Origin", origin);
            headers.put("Access-Control-Allow-Headers", "Authorization");
            headers.put("Access-Control-Max-Age", "600");
        }
    }

    private boolean isReplicaOrigin(String requestOrigin) {
        return ClusterView.fromConfiguration(configuration.get()).replicas().stream()
                .map(ClusterView.Replica::origin)
                .flatMap(origin -> Stream.of(origin, origin.replace("//127.0.0.1:", "//localhost:")))
                .anyMatch(requestOrigin::equals);
    }
}
