package com.rakestone.admin;

import com.rakestone.config.Address;
import com.rakestone.config.AdminRole;
import com.rakestone.engine.api.Command;
import java.util.List;
import java.util.Set;

/** One request to a replica's admin port. */
public sealed interface AdminRequest {

    /** Asks for the {@link ReplicaStatus}, which a replica gives in any role. */
    record GetStatus() implements AdminRequest {
        @Override
        public AdminRole getRequiredRole() {
            return AdminRole.VIEW;
        }
    }

    /** Asks the primary to journal a command or a query. */
    record Execute(CommandOrigin origin, Command command) implements AdminRequest {
        private static final Set<Class<?>> VIEW_COMMANDS = Set.of(
                Command.QueryExposure.class,
                Command.QueryLimits.class,
                Command.QueryLimitHistory.class,
                Command.QueryAllocations.class,
                Command.QueryOpenOrders.class,
                Command.QueryPage.class,
                Command.QueryOrders.class,
                Command.QuerySymbols.class,
                Command.QueryGroupState.class,
                Command.QueryBookedPositions.class,
                Command.QueryAccountCopy.class,
                Command.QueryTransfers.class,
                Command.QueryBookedTransfer.class,
                Command.QueryImport.class,
                Command.QueryLaterExecutions.class,
                Command.QueryTopology.class);
        private static final Set<Class<?>> RISK_COMMANDS = Set.of(
                Command.Halt.class,
                Command.Kill.class,
                Command.Resume.class,
                Command.SetLimits.class,
                Command.SetScopeLimits.class,
                Command.ApplyLimits.class,
                Command.EditLimits.class,
                Command.ApplySymbols.class,
                Command.SetReferencePrices.class,
                Command.SetExchangeRate.class,
                Command.LoadPositions.class,
                Command.LoadClosingPositions.class,
                Command.LoadCurrentPositions.class,
                Command.LoadPositionsAsOf.class,
                Command.DerivedLoad.class,
                Command.AdjustPosition.class,
                Command.EndExecutionTransfer.class,
                Command.ImportExecutions.class,
                Command.SettleExecutions.class,
                Command.ReconcileRestore.class,
                Command.PackedFile.class);

        /** A halt and a kill work with every release of the command line. */
        private static final Set<Class<?>> UNSCALED_COMMANDS = Set.of(
                Command.Halt.class,
                Command.Kill.class,
                Command.Resume.class,
                Command.QueryOpenOrders.class,
                Command.QueryGroupState.class,
                Command.QueryTopology.class,
                Command.SetScopeLimits.class);

        @Override
        public boolean hasScaledAmounts() {
            Class<?> type = command.getClass();
            return (VIEW_COMMANDS.contains(type) || RISK_COMMANDS.contains(type) || type == Command.RegainAccount.class)
                    && !UNSCALED_COMMANDS.contains(type);
        }

        @Override
        public AdminRole getRequiredRole() {
            if (VIEW_COMMANDS.contains(command.getClass())) {
                return AdminRole.VIEW;
            }
            return RISK_COMMANDS.contains(command.getClass()) ? AdminRole.RISK : AdminRole.OPERATE;
        }
    }

    /**
     * Asks the primary to hand over. Every primary journals the request. The target then answers DONE. Any other
     * primary starts the handover
     * and answers UNKNOWN, so the client's retry ends when the target has taken over.
     */
    record TransferPrimary(CommandOrigin origin, int targetReplicaId) implements AdminRequest {}

    /** Asks the primary, which journals the request, for 3 or 5 voters. It answers UNKNOWN until they have all synced that. */
    record ChangeVoters(CommandOrigin origin, int voterCount) implements AdminRequest {}

    /**
     * Makes a recovering replica join without the peers that it is waiting for. Unless {@code isConfirmed}, the replica
     * refuses, and states what may be lost.
     */
    record ForceJoin(CommandOrigin origin, boolean isConfirmed) implements AdminRequest {}

    /** Makes one replica leave a reboot ticket with a peer at its next clean stop. */
    record PrepareReboot(CommandOrigin origin) implements AdminRequest {}

    /** Makes one replica compare its journal with its peers' and with the venues. Each line of the reply is a finding. */
    record CompareJournal() implements AdminRequest {}

    /** Makes one replica connect to {@code peerId} at {@code address} until it restarts, and always refuse others. */
    record SetPeerAddress(CommandOrigin origin, int peerId, Address address) implements AdminRequest {}

    /**
     * Makes one replica's relays, live page and links to other groups use a moved replica's addresses until it restarts.
     *
     * @param addresses in the order of {@link com.rakestone.config.ReplicaConfiguration#getAddresses}
     */
    record AnnounceMove(int groupId, int replicaId, List<Address> addresses) implements AdminRequest {}

    /** Makes one replica refuse revoked admin keys until it restarts, even if it cannot receive the journal. */
    record AnnounceRevocations(List<Command.RevokeKeys> revocations) implements AdminRequest {}

    /** Makes one replica read the FIX settings in its file. The reply's message lists the sessions that differ. */
    record LoadSessions(Mode mode) implements AdminRequest {
        public enum Mode {
            /** Loads the sessions that the replica does not run yet. */
            ADD,
            /** Changes nothing, and is refused if {@link #CHANGE} would be. */
            CHECK,
            /** Each running session whose settings differ logs out, and logs on with the new ones. */
            CHANGE
        }
    }

    /** Makes one replica archive its committed entries. It answers UNKNOWN until {@code index} is archived. */
    record ArchiveJournal(long index) implements AdminRequest {}

    /** Returns whether its arguments or its answer may have a price or a quantity in a symbol's scale, which neither states. */
    default boolean hasScaledAmounts() {
        return false;
    }

    /** Such a request takes effect without a journal entry, in which the state machine would check its key. */
    default boolean changesMembership() {
        return this instanceof SetPeerAddress
                || this instanceof AnnounceMove
                || this instanceof PrepareReboot
                || (this instanceof ForceJoin forceJoin && forceJoin.isConfirmed());
    }

    default AdminRole getRequiredRole() {
        return AdminRole.OPERATE;
    }
}
