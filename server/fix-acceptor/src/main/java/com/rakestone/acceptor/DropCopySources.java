package com.rakestone.acceptor;

import com.rakestone.client.ClientListener;
import com.rakestone.client.ClientOptions;
import com.rakestone.client.ClientTerminatedException;
import com.rakestone.client.GatewayClient;
import com.rakestone.client.ResumePoint;
import com.rakestone.client.TerminationReason;
import com.rakestone.engine.api.ReferenceSnapshot;
import com.rakestone.protocol.Event;
import com.rakestone.protocol.sbe.EventType;
import com.rakestone.protocol.sbe.Reason;
import com.rakestone.protocol.sbe.Role;
import com.rakestone.transport.Principal;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Observes the strategies that trade a drop copy's accounts, for one connection. Each execution becomes a note with its
 * position in its strategy's events, so the next connection continues after the last one that was committed.
 */
final class DropCopySources implements AutoCloseable {
    /** One poll of a source delivers at most 1,024 events, which must fit the connection's window. */
    private static final int MAX_PENDING_NOTES = 1000;

    private final SessionOptions options;
    private final AcceptorContext context;
    private final GroupLink link;
    private final SessionRules rules;
    private final List<Source> sources = new ArrayList<>();
    private final Set<String> accounts = new HashSet<>();
    private final Note note = new Note();
    private final StringBuilder unusedText = new StringBuilder();
    private @Nullable ReferenceSnapshot referenceData;
    private int nextIndex;
    private int eventCount;

    DropCopySources(SessionOptions options, AcceptorContext context, GroupLink link, SessionRules rules) {
        this.options = options;
        this.context = context;
        this.link = link;
        this.rules = rules;
    }

    /** Returns the number of events. */
    @SuppressWarnings("ReferenceEquality") // Each change has a new snapshot, and comparing two is slow.
    int poll(long nowNs) {
        ReferenceSnapshot current = context.referenceData().get();
        if (current != referenceData) {
            referenceData = current;
            addSources(current.permissions());
        }
        eventCount = 0;
        for (int count = 0;
                count < sources.size() && link.getClient().getPendingRequestCount() < MAX_PENDING_NOTES;
                count++) {
            nextIndex = (nextIndex + 1) % sources.size();
            sources.get(nextIndex).client.pollAt(nowNs);
        }
        return eventCount;
    }

    @Override
    public void close() {
        sources.forEach(source -> source.client.close(Duration.ZERO));
    }

    /** A permission without an account is of a strategy that may have lost any account today. */
    private void addSources(List<ReferenceSnapshot.Permission> permissions) {
        accounts.clear();
        permissions.stream()
                .filter(permission -> permission.strategyId() == options.strategyId()
                        && !permission.account().isEmpty())
                .forEach(permission -> accounts.add(permission.account()));
        sources.removeIf(source -> source.client.isClosed());
        Set<Integer> strategyIds = new HashSet<>(List.of(options.strategyId()));
        sources.forEach(source -> strategyIds.add(source.strategyId));
        for (ReferenceSnapshot.Permission permission : permissions) {
            if ((permission.account().isEmpty() || accounts.contains(permission.account()))
                    && strategyIds.add(permission.strategyId())) {
                sources.add(new Source(permission.strategyId()));
            }
        }
    }

    private final class Source implements ClientListener {
        private final int strategyId;
        private final int tradingDay;
        private final GatewayClient client;

        Source(int strategyId) {
            this.strategyId = strategyId;
            ResumePoint own = link.getClient().getResumePoint(link.getGroupId());
            tradingDay = own.tradingDay();
            Principal principal = new Principal(Role.STRATEGY, strategyId, Principal.SECRET_HOLDER_GENERATION);
            ClientOptions clientOptions = ClientOptions.builder(
                            context.secret().deriveCredential(principal), List.of(options.route()))
                    .observer(true)
                    .nameExecutions()
                    .maxPendingRequests(1)
                    .resumeFrom(
                            link.getGroupId(),
                            new ResumePoint(
                                    tradingDay, link.getState().getCopiedSequence(strategyId), own.journalGeneration()))
                    .tls(context.tls())
                    .build();
            client = new GatewayClient(clientOptions, this, context.transport());
        }

        @Override
        public void onEvent(int groupId, Event event) {
            eventCount++;
            if (event.executedOrder == null || !accounts.contains(event.executedOrder.account())) {
                return;
            }
            ExecutionNotes.describeOrder(event, note).kind = Note.COPY;
            note.orderType = event.type == EventType.FILLED ? Fix.TRADE : Fix.TRADE_CANCEL;
            note.quantity = event.quantity;
            note.price = event.price;
            note.orderId = Math.abs(event.clientOrderId);
            note.sourceStrategyId = strategyId;
            note.sourceSequence = event.sequence;
            note.flags = (context.referenceData().get().isRestoredDay() ? Note.RESENT : 0)
                    | (event.reason == Reason.PREVIOUS_DAY ? Note.EARLIER_DAY : 0);
            note.executionId = event.executionId;
            note.executionTimeNs = link.getState().toWallClockTime(event.journalTimeNs);
            note.text.append(tradingDay);
            if (event.venueDetails != null) {
                event.venueDetails.copyStrings(note.clientId, note.originalId, unusedText);
            }
            rules.submitNote(note);
        }

        /** A drop copy that lacked a strategy would look complete. */
        @Override
        public void onTerminated(ClientTerminatedException termination) {
            TerminationReason reason = termination.getReason();
            if (reason != TerminationReason.WRONG_TRADING_DAY && reason != TerminationReason.UNKNOWN_STRATEGY) {
                rules.logOut("strategy " + strategyId + " cannot be observed: " + termination.getMessage());
            }
        }
    }
}
