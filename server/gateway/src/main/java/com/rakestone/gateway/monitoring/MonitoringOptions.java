package com.rakestone.gateway.monitoring;

import com.rakestone.config.ClusterConfiguration;
import com.rakestone.config.NodeTls;
import com.rakestone.config.ReplicaConfiguration;
import com.rakestone.engine.api.ExposureReport;
import com.rakestone.gateway.metrics.Activity;
import com.rakestone.gateway.metrics.Sample;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;

/**
 * What one replica's {@link MonitoringServer} serves.
 *
 * @param configurationSource has the current addresses of moved replicas
 * @param isViewKey whether a text is an unrevoked view key; called on HTTP threads
 * @param pseudonymizer replaces an account name in a metric label
 * @param sampleTimeout how long the stages may take to answer before the replica counts as not live
 * @param certificates the server starts and closes it
 */
public record MonitoringOptions(
        Supplier<ClusterConfiguration> configurationSource,
        int groupId,
        int replicaId,
        Supplier<CompletableFuture<Sample>> sampleCollector,
        Supplier<CompletableFuture<ExposureReport>> exposureCollector,
        Supplier<CompletableFuture<Activity>> activityCollector,
        Predicate<String> isViewKey,
        UnaryOperator<String> pseudonymizer,
        Duration sampleTimeout,
        NodeTls tls,
        CertificateMonitor certificates) {

    ClusterConfiguration configuration() {
        return configurationSource.get();
    }

    ReplicaConfiguration getReplica() {
        return configuration().getGroup(groupId).getReplica(replicaId);
    }

    InetSocketAddress resolveBindAddress() {
        ReplicaConfiguration replica = getReplica();
        InetSocketAddress address = replica.httpAddress().toBindAddress(replica.bindHost());
        return new InetSocketAddress(address.getHostString(), address.getPort());
    }
}
