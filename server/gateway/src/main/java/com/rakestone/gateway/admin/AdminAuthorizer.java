package com.rakestone.gateway.admin;

import com.rakestone.admin.AdminRequest;
import com.rakestone.admin.GroupCommands;
import com.rakestone.config.AdminRole;
import com.rakestone.config.ClusterConfiguration;
import com.rakestone.engine.api.Command;
import com.rakestone.engine.api.KeyIdentity;
import com.rakestone.engine.api.ReferenceSnapshot;
import com.rakestone.transport.ClusterSecret;
import com.rakestone.transport.Credential;
import com.rakestone.transport.CredentialSource;
import com.rakestone.transport.Principal;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Decides which keys may connect to the admin port, and which requests they may make. Thread-safe. */
public final class AdminAuthorizer implements CredentialSource {
    /** Bounds {@link #announcedMinGenerations}. */
    private static final int MAX_KEY_ID = 0xFFFF;

    private final ClusterSecret secret;
    private final Supplier<ReferenceSnapshot> referenceData;
    /** They apply until a list is journaled: a replica with an empty disk still accepts a force-join. */
    private final List<KeyIdentity> configuredKeys;

    /** Keyed by a principal of generation 0. */
    private final Map<Principal, Integer> announcedMinGenerations = new ConcurrentHashMap<>();

    public AdminAuthorizer(
            ClusterConfiguration configuration, ClusterSecret secret, Supplier<ReferenceSnapshot> referenceData) {
        this.secret = secret;
        this.referenceData = referenceData;
        configuredKeys = GroupCommands.listKeys(configuration).stream()
                .filter(key -> AdminRole.VIEW.isGrantedTo(key.role()))
                .toList();
    }

    @Override
    public @Nullable Credential findCredential(Principal principal) {
        return AdminRole.VIEW.isGrantedTo(principal.role()) ? secret.deriveCredential(principal) : null;
    }

    /**
     * Returns whether {@code text} is an unrevoked key of role VIEW. HTTP carries the key itself, so a key that can
     * change anything is not accepted in its stead.
     */
    public boolean isViewKey(String text) {
        Credential key;
        try {
            key = Credential.parse(text);
        } catch (IllegalArgumentException malformed) {
            return false;
        }
        Principal principal = key.getPrincipal();
        return principal.role() == AdminRole.VIEW.getConnectionRole()
                && findKeyRefusal(principal).isEmpty()
                && MessageDigest.isEqual(
                        secret.deriveCredential(principal).format().getBytes(StandardCharsets.US_ASCII),
                        key.format().getBytes(StandardCharsets.US_ASCII));
    }

    /** Returns why the key of {@code principal} is not valid. */
    Optional<String> findKeyRefusal(Principal principal) {
        int minGeneration = getMinGeneration(principal);
        if (principal.keyGeneration() < minGeneration) {
            return Optional.of("the key of " + principal + " is revoked; the minimum generation is " + minGeneration);
        }
        return findKey(principal).isPresent()
                ? Optional.empty()
                : Optional.of("the key of " + principal
                        + " is not in the cluster's admin_keys; a new key needs 'config apply'");
    }

    /** Returns the listed key with the role and the ID of {@code principal}, in the principal's generation. */
    Optional<KeyIdentity> findKey(Principal principal) {
        List<KeyIdentity> journaledKeys = referenceData.get().adminKeys();
        return (journaledKeys.isEmpty() ? configuredKeys : journaledKeys)
                .stream()
                        .filter(key -> key.role() == principal.role() && key.id() == principal.id())
                        .map(key -> key.withGeneration(principal.keyGeneration()))
                        .findFirst();
    }

    /** Returns why {@code principal} may not make {@code request}. */
    Optional<String> findRefusal(Principal principal, AdminRequest request) {
        AdminRole requiredRole = request.getRequiredRole();
        return requiredRole.isGrantedTo(principal.role())
                ? findKeyRefusal(principal)
                : Optional.of("the request needs role " + requiredRole + ", but the key is of " + principal);
    }

    /** Returns false if the revocation is known, or cannot be of an admin key. A lagging replica may not list the key yet. */
    boolean recordRevocation(Command.RevokeKeys revocation) {
        Principal owner = new Principal(revocation.role(), revocation.principalId(), 0);
        boolean isNew = AdminRole.VIEW.isGrantedTo(owner.role())
                && owner.id() >= 0
                && owner.id() <= MAX_KEY_ID
                && revocation.minGeneration() > getMinGeneration(owner);
        if (isNew) {
            announcedMinGenerations.put(owner, revocation.minGeneration());
        }
        return isNew;
    }

    private int getMinGeneration(Principal principal) {
        return Math.max(
                configuredKeys.stream()
                        .filter(key -> key.id() == principal.id())
                        .mapToInt(KeyIdentity::generation)
                        .reduce(
                                announcedMinGenerations.getOrDefault(
                                        new Principal(principal.role(), principal.id(), 0), 0),
                                Math::max),
                referenceData.get().getMinKeyGeneration(principal.role(), principal.id()));
    }
}
