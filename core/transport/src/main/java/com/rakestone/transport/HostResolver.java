package com.rakestone.transport;

import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.regex.Pattern;

/** Resolves host names in the background, because a name server can take seconds and the caller may carry orders. */
final class HostResolver {
    /** A blocking name service. */
    @FunctionalInterface
    interface NameService {
        List<InetAddress> findAddresses(String host) throws UnknownHostException;
    }

    static {
        AddressCachePolicy.shortenCacheTtl();
    }

    /** It has threads only while host names are in use: at most one for each. */
    static final HostResolver SYSTEM = new HostResolver(
            host -> List.of(InetAddress.getAllByName(host)), Executors.newCachedThreadPool(HostResolver::createThread));

    private static final Pattern ADDRESS_LITERAL = Pattern.compile("\\d{1,3}(\\.\\d{1,3}){3}|.*:.*");

    private final Map<String, CompletableFuture<List<InetAddress>>> lookups = new ConcurrentHashMap<>();
    private final Map<String, List<InetAddress>> lastAddresses = new ConcurrentHashMap<>();
    private final NameService nameService;
    private final Executor executor;

    HostResolver(NameService nameService, Executor executor) {
        this.nameService = nameService;
        this.executor = executor;
    }

    /**
     * Starts a lookup unless one is pending. Returns the last known addresses if there are any, so that a name server
     * outage prevents no reconnection. A changed address therefore takes effect one call later. The name of an
     * already resolved {@code address} is looked up too.
     */
    CompletableFuture<List<InetAddress>> resolveHost(InetSocketAddress address) {
        String host = address.getHostString();
        CompletableFuture<List<InetAddress>> lookup = lookups.compute(
                host, (key, previous) -> previous == null || previous.isDone() ? startLookup(host) : previous);
        List<InetAddress> knownAddresses =
                lastAddresses.getOrDefault(host, address.isUnresolved() ? List.of() : List.of(address.getAddress()));
        return knownAddresses.isEmpty() ? lookup : CompletableFuture.completedFuture(knownAddresses);
    }

    private CompletableFuture<List<InetAddress>> startLookup(String host) {
        return CompletableFuture.supplyAsync(
                () -> refreshAddresses(host), ADDRESS_LITERAL.matcher(host).matches() ? Runnable::run : executor);
    }

    private List<InetAddress> refreshAddresses(String host) {
        try {
            List<InetAddress> addresses = nameService.findAddresses(host);
            lastAddresses.put(host, addresses);
            return addresses;
        } catch (UnknownHostException cause) {
            throw new CompletionException(cause.getMessage(), cause);
        }
    }

    private static Thread createThread(Runnable task) {
        Thread thread = new Thread(task, "host-resolver");
        thread.setDaemon(true);
        return thread;
    }
}
