package com.rakestone.config;

import com.rakestone.protocol.sbe.Role;
import com.rakestone.transport.ClusterSecret;
import com.rakestone.transport.Credential;
import com.rakestone.transport.Principal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;

/**
 * The key files of one cluster. A host needs only the files of its own role: a gateway the cluster secret, and a venue,
 * strategy or operator its own keys.
 */
public final class KeyDirectory {
    /** The second line of the secret's file. It lists the groups with which the cluster was created. */
    private static final String INITIAL_GROUPS_PREFIX = "initial-groups:";

    private final ClusterConfiguration configuration;

    public KeyDirectory(ClusterConfiguration configuration) {
        this.configuration = configuration;
    }

    /**
     * Generates the cluster secret if the directory has none, and writes each configured key that is missing or has
     * another generation. Returns the files that it wrote.
     */
    public List<Path> generateKeys(RandomGenerator random) {
        List<Path> writtenFiles = new ArrayList<>();
        if (Files.notExists(getClusterSecretFile())) {
            TextFiles.writeSecret(
                    getClusterSecretFile(),
                    ClusterSecret.generate(configuration.clusterId(), random).format() + "\n"
                            + configuration.groups().stream()
                                    .map(group -> Integer.toString(group.id()))
                                    .collect(Collectors.joining(",", INITIAL_GROUPS_PREFIX, "\n")));
            writtenFiles.add(getClusterSecretFile());
        }
        writtenFiles.addAll(issueKeys());
        return writtenFiles;
    }

    /** As {@link #generateKeys}, but requires the cluster secret to exist. */
    public List<Path> issueKeys() {
        return issueKeys(file -> true);
    }

    /** As {@link #issueKeys()}, for the files that {@code fileFilter} accepts. */
    public List<Path> issueKeys(Predicate<Path> fileFilter) {
        ClusterSecret secret = loadClusterSecret();
        List<Path> writtenFiles = new ArrayList<>();
        getPrincipalsByFile().forEach((file, principal) -> {
            String key = secret.deriveCredential(principal).format();
            if (fileFilter.test(file)
                    && (Files.notExists(file) || !TextFiles.read(file).strip().equals(key))) {
                TextFiles.writeSecret(file, key + "\n");
                writtenFiles.add(file);
            }
        });
        return writtenFiles;
    }

    /**
     * Replaces the observer key file of a strategy that the configuration omits. Returns false, with no effect, unless the
     * file has a generation below {@code generation}.
     */
    public boolean reissueObserverKey(int strategyId, int generation) {
        Path file = getObserverKeyFile(strategyId);
        if (Files.notExists(file) || loadKey(file).getPrincipal().keyGeneration() >= generation) {
            return false;
        }
        Principal principal = new Principal(Role.OBSERVER, strategyId, generation);
        TextFiles.writeSecret(
                file, loadClusterSecret().deriveCredential(principal).format() + "\n");
        return true;
    }

    public Optional<ClusterSecret> findClusterSecret() {
        return Files.isReadable(getClusterSecretFile()) ? Optional.of(loadClusterSecret()) : Optional.empty();
    }

    public ClusterSecret loadClusterSecret() {
        return loadFile(
                getClusterSecretFile(),
                text -> ClusterSecret.parse(text.split(INITIAL_GROUPS_PREFIX, 2)[0]),
                ClusterSecret::getClusterId);
    }

    /** Returns the groups that were added after the secret was generated; all of several, if its file does not say. */
    public Set<Integer> loadAddedGroupIds() {
        String[] parts = TextFiles.read(getClusterSecretFile()).split(INITIAL_GROUPS_PREFIX, 2);
        if (parts.length == 1 && configuration.groups().size() == 1) {
            return Set.of();
        }
        List<String> initialIds =
                parts.length == 1 ? List.of() : List.of(parts[1].strip().split(",", -1));
        return configuration.groups().stream()
                .map(GroupConfiguration::id)
                .filter(groupId -> !initialIds.contains(groupId.toString()))
                .collect(Collectors.toSet());
    }

    /** Returns the sessions of removed groups that {@link #saveRemovedSessionIds} has recorded on this host. */
    public Set<Integer> loadRemovedSessionIds() {
        Path file = getRemovedSessionsFile();
        try {
            return Files.notExists(file)
                    ? Set.of()
                    : TextFiles.read(file).lines().map(Integer::valueOf).collect(Collectors.toSet());
        } catch (NumberFormatException cause) {
            throw new InvalidInputException(file + " must have one session ID in each line: " + cause.getMessage());
        }
    }

    public void saveRemovedSessionIds(Set<Integer> sessionIds) {
        TextFiles.write(
                getRemovedSessionsFile(),
                sessionIds.stream().map(sessionId -> sessionId + "\n").collect(Collectors.joining()));
    }

    private Path getRemovedSessionsFile() {
        return configuration.keyDirectory().resolve("removed-sessions");
    }

    public Credential loadStrategyKey(int strategyId) {
        return loadKey(getStrategyKeyFile(strategyId));
    }

    public Credential loadVenueTradeKey(int venueId) {
        return loadKey(getVenueKeyFile(venueId, "trade"));
    }

    public Credential loadVenueCancelKey(int venueId) {
        return loadKey(getVenueKeyFile(venueId, "cancel"));
    }

    /** Returns the readable admin key with the lowest role that includes {@code role}. */
    public Credential loadAdminKey(AdminRole role) {
        return configuration.adminKeys().stream()
                .filter(key -> key.role().compareTo(role) >= 0)
                .sorted(Comparator.comparing(AdminKeyConfiguration::role))
                .map(key -> getAdminKeyFile(key.name()))
                .filter(Files::isReadable)
                .findFirst()
                .map(this::loadKey)
                .orElseThrow(() -> new InvalidInputException(
                        configuration.keyDirectory() + ": no readable admin key has the role " + role + " or higher"));
    }

    /** Reads a key of this cluster from any file. */
    public Credential loadKey(Path file) {
        return loadFile(file, Credential::parse, Credential::getClusterId);
    }

    public Path getClusterSecretFile() {
        return configuration.keyDirectory().resolve("cluster.secret");
    }

    public Path getStrategyKeyFile(int strategyId) {
        return configuration.keyDirectory().resolve("strategy-" + strategyId + ".key");
    }

    /** Returns the file of the strategy's read-only key, which is revoked together with its trading key. */
    public Path getObserverKeyFile(int strategyId) {
        return configuration.keyDirectory().resolve("observer-" + strategyId + ".key");
    }

    public Path getAdminKeyFile(String name) {
        return configuration.keyDirectory().resolve("admin-" + name + ".key");
    }

    private Path getVenueKeyFile(int venueId, String purpose) {
        return configuration.keyDirectory().resolve("venue-" + venueId + "-" + purpose + ".key");
    }

    private Map<Path, Principal> getPrincipalsByFile() {
        Map<Path, Principal> principals = new LinkedHashMap<>();
        for (VenueConfiguration venue : configuration.venues()) {
            principals.put(getVenueKeyFile(venue.id(), "trade"), venue.getTradePrincipal());
            principals.put(getVenueKeyFile(venue.id(), "cancel"), venue.getCancelPrincipal());
        }
        for (AdminKeyConfiguration key : configuration.adminKeys()) {
            principals.put(
                    getAdminKeyFile(key.name()),
                    new Principal(key.role().getConnectionRole(), key.id(), key.keyGeneration()));
        }
        for (StrategyConfiguration strategy : configuration.strategies()) {
            principals.put(
                    getStrategyKeyFile(strategy.id()),
                    new Principal(Role.STRATEGY, strategy.id(), strategy.keyGeneration()));
            principals.put(
                    getObserverKeyFile(strategy.id()),
                    new Principal(Role.OBSERVER, strategy.id(), strategy.keyGeneration()));
        }
        return principals;
    }

    private <T> T loadFile(Path file, Function<String, T> parser, Function<T, Long> getClusterId) {
        String text = TextFiles.read(file);
        T key;
        try {
            key = parser.apply(text);
        } catch (IllegalArgumentException cause) {
            throw new InvalidInputException(file, 1, "invalid key: " + cause.getMessage());
        }
        if (getClusterId.apply(key) != configuration.clusterId()) {
            throw new InvalidInputException(
                    file,
                    1,
                    "the key belongs to cluster " + getClusterId.apply(key) + ", but cluster_id is "
                            + configuration.clusterId());
        }
        return key;
    }
}
