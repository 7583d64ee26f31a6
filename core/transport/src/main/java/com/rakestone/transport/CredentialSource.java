package com.rakestone.transport;

import org.jspecify.annotations.Nullable;

/** The keys that an {@link Acceptor} accepts. */
@FunctionalInterface
public interface CredentialSource {
    /** Returns the credential that {@code principal} must hold, or null if it may not use this port. */
    @Nullable
    Credential findCredential(Principal principal);
}
