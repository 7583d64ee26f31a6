package com.rakestone.config;

import com.rakestone.config.toml.Default;
import com.rakestone.config.toml.Range;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * One gateway process. Its replica ID is its index among the group's members.
 *
 * @param replicationAddress where the other gateways connect
 * @param fixAddress where the strategies with a {@code fix} table connect
 * @param bindHost the interface to listen on, if it differs from the host in the addresses
 * @param primaryPriority the voter with the highest value is preferred as primary. Equal by default, because each return
 *     of the role cancels the resting orders at some venues. Raise it near the venues (journal/successor-choice.md)
 */
public record ReplicaConfiguration(
        Address replicationAddress,
        Address strategyAddress,
        Address adminAddress,
        Address httpAddress,
        Optional<Address> fixAddress,
        Optional<String> bindHost,
        Path dataDirectory,
        @Default("0") @Range(max = 100) int primaryPriority) {

    public ReplicaConfiguration(
            Address replicationAddress,
            Address strategyAddress,
            Address adminAddress,
            Address httpAddress,
            Optional<String> bindHost,
            Path dataDirectory,
            int primaryPriority) {
        this(
                replicationAddress,
                strategyAddress,
                adminAddress,
                httpAddress,
                Optional.empty(),
                bindHost,
                dataDirectory,
                primaryPriority);
    }

    public ReplicaConfiguration withFixAddress(Address address) {
        return new ReplicaConfiguration(
                replicationAddress,
                strategyAddress,
                adminAddress,
                httpAddress,
                Optional.of(address),
                bindHost,
                dataDirectory,
                primaryPriority);
    }

    /** Returns {@link #getAddresses}, and then any FIX address. */
    public List<Address> listBoundAddresses() {
        return Stream.concat(getAddresses().stream(), fixAddress.stream()).toList();
    }

    /** Returns the four addresses that every replica has. */
    public List<Address> getAddresses() {
        return List.of(replicationAddress, strategyAddress, adminAddress, httpAddress);
    }

    ReplicaConfiguration mapAddresses(UnaryOperator<Address> mapper) {
        return new ReplicaConfiguration(
                mapper.apply(replicationAddress),
                mapper.apply(strategyAddress),
                mapper.apply(adminAddress),
                mapper.apply(httpAddress),
                fixAddress.map(mapper),
                bindHost,
                dataDirectory,
                primaryPriority);
    }
}
