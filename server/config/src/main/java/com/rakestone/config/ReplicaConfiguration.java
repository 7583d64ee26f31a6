package com.rakestone.config;

import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;

/**
 * One gateway process. Its replica ID is its index among the group's members.
 *
 * @param replicationAddress where the other gateways connect
 * @param bindHost the interface to listen on, if it differs from the host in the addresses
 */
public record ReplicaConfiguration(
        Address replicationAddress,
        Address strategyAddress,
        Address adminAddress,
        Address httpAddress,
        Optional<String> bindHost,
        Path dataDirectory) {

    public List<Address> getAddresses() {
        return List.of(replicationAddress, strategyAddress, adminAddress, httpAddress);
    }

    ReplicaConfiguration mapAddresses(UnaryOperator<Address> mapper) {
        return new ReplicaConfiguration(
                mapper.apply(replicationAddress),
                mapper.apply(strategyAddress),
                mapper.apply(adminAddress),
                mapper.apply(httpAddress),
                bindHost,
                dataDirectory);
    }
}
