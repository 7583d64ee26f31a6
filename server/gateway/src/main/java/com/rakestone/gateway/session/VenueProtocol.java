package com.rakestone.gateway.session;

/**
 * A kind of {@link VenueAdapter}, with what its venues promise.
 *
 * @param hasOrderedAnswers whether each request gets exactly one answer, with its number and in request order
 */
public record VenueProtocol(
        FencingModel fencingModel,
        boolean hasOrderedAnswers,
        AdapterFactory adapterFactory,
        SessionProbe.Factory probeFactory) {
    /** Creates the adapter of one session. */
    @FunctionalInterface
    public interface AdapterFactory {
        VenueAdapter createAdapter(SessionContext context, SessionEndpoint endpoint, SessionJournal journal);
    }
}
