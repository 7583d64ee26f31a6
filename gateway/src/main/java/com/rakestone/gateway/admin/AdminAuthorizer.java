package com.rakestone.gateway.admin;

import com.rakestone.admin.AdminRequest;
import com.rakestone.config.AdminKeyConfiguration;
import com.rakestone.config.AdminRole;
import com.rakestone.config.ClusterConfiguration;
import com.rakestone.engine.api.ReferenceSnapshot;
import com.rakestone.transport.ClusterSecret;
import com.rakestone.transport.Credential;
import com.rakestone.transport.CredentialSource;
import com.rakestone.transport.Principal;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Decides which keys may connect to the admin port, and which requests they may make. Thread-safe. */
public final class AdminAuthorizer implements CredentialSource {
    private final ClusterSecret secret;
    private final Supplier<ReferenceSnapshot> referenceData;
    /** A replica with an empty disk has no journaled revocation yet, but it accepts a force-join. */
    private final Map<Integer, Integer> configuredGenerations;

    public AdminAuthorizer(
            ClusterConfiguration configuration, ClusterSecret secret, Supplier<ReferenceSnapshot> referenceData) {
        this.secret = secret;
        this.referenceData = referenceData;
        configuredGenerations = configuration.adminKeys().stream()
                .collect(Collectors.toMap(AdminKeyConfiguration::id, AdminKeyConfiguration::keyGeneration));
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
        return principal.keyGeneration() < minGeneration
                ? Optional.of("the key of " + principal + " is revoked; the minimum generation is " + minGeneration)
                : Optional.empty();
    }

    /** Returns why {@code principal} may not make {@code request}. */
    Optional<String> findRefusal(Principal principal, AdminRequest request) {
        AdminRole requiredRole = request.getRequiredRole();
        return requiredRole.isGrantedTo(principal.role())
                ? findKeyRefusal(principal)
                : Optional.of("the request needs role " + requiredRole + ", but the key is of " + principal);
    }

    private int getMinGeneration(Principal principal) {
        return Math.max(
                configuredGenerations.getOrDefault(principal.id(), 0),
                referenceData.get().getMinKeyGeneration(principal.role(), principal.id()));
    }
}
