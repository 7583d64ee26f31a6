package com.rakestone.engine.admin;

import com.rakestone.engine.api.EngineOutput;
import com.rakestone.engine.order.EngineServices;
import com.rakestone.engine.state.AccountTable;
import com.rakestone.engine.state.GroupTable;
import com.rakestone.engine.state.State;
import com.rakestone.engine.venue.RecoveredFills;
import com.rakestone.protocol.sbe.CommandEntryDecoder;
import java.util.BitSet;
import java.util.HexFormat;
import java.util.function.LongSupplier;
import java.util.stream.Stream;

/** One group's record of which accounts it holds, so that an interrupted move between groups can be continued. */
final class AccountMoveCommands {
    private final State state;
    private final AccountTable accounts;
    private final EngineOutput output;

    AccountMoveCommands(EngineServices services) {
        state = services.state();
        accounts = state.accounts;
        output = services.output();
    }

    /** Follows a change of the routes. */
    static void updateAccountFlags(State state, BitSet oldRoutedAccountIds) {
        oldRoutedAccountIds.stream()
                .forEach(accountId -> state.accounts.setFlag(accountId, AccountTable.IS_RELEASED, true));
        state.routes.findRoutedAccountIds().stream()
                .forEach(accountId -> setExported(state.accounts, accountId, false));
    }

    /** A halt or limit that is sent to an account's former group must not look as if it were in force. */
    static int requireServedAccount(AccountTable accounts, String account) {
        int accountId = Validation.requireKnownName("account", accounts, account);
        if (accounts.hasLeftGroup(accountId)) {
            throw new CommandRefusal("account '" + account
                    + "' has left this group; use the current configuration file, or run 'config apply'");
        }
        return accountId;
    }

    /** The account's limits are copied from its former group until its first route, which would undo a change. */
    static int requireRoutedAccount(State state, String account) {
        int accountId = requireServedAccount(state.accounts, account);
        if (!state.routes.findRoutedAccountIds().get(accountId)) {
            throw new CommandRefusal(
                    "account '" + account + "' has no route in this group yet; run 'config apply' first");
        }
        return accountId;
    }

    long beginImport(String account) {
        Validation.requireName("account", account);
        Validation.requireCapacity(
                "maxAccounts", accounts.getSizeWith(Stream.of(account)), state.group.get(GroupTable.MAX_ACCOUNTS));
        setExported(accounts, accounts.internName(account), false);
        state.group.setFlag(GroupTable.HAS_IMPORTED_ACCOUNT, true);
        output.onReferenceDataChanged(state.copyReferenceData());
        return 1;
    }

    long importFilledNotional(CommandEntryDecoder entry) {
        int accountId = Validation.requireKnownName("account", accounts, entry.targetName());
        long notional = (long) entry.targetId() << Integer.SIZE | Integer.toUnsignedLong(entry.minKeyGeneration());
        Validation.requireRange("filledNotional", notional, 0, Long.MAX_VALUE);
        if (state.hasRoute(accountId)) {
            throw new CommandRefusal("account '" + entry.targetName() + "' already has a route in this group");
        }
        accounts.set(accountId, AccountTable.FILLED_NOTIONAL, notional);
        state.scheduleReview(accountId, AccountTable.HAS_NEW_LIMITS);
        return 1;
    }

    long recordMoveCount(String account, int moveCount) {
        int accountId = Validation.requireKnownName("account", accounts, account);
        Validation.requireRange("moveCount", moveCount, 0, AccountTable.MOVE_COUNT.mask());
        accounts.set(accountId, AccountTable.MOVE_COUNT, moveCount);
        if (accounts.isSet(accountId, AccountTable.IS_EXPORTED)) {
            // The account has left the group to which it moved from here, so the copy is outdated.
            state.releasedAccounts.deleteCopies(selectAccount(accountId));
        }
        return 1;
    }

    long copyAccount(String account) {
        int accountId = Validation.requireKnownName("account", accounts, account);
        if (!accounts.isSet(accountId, AccountTable.IS_RELEASED)) {
            throw new CommandRefusal("account '" + account + "' is not released by this group");
        }
        new ReleasedAccounts(state).copyAccounts(selectAccount(accountId));
        return 1;
    }

    private static BitSet selectAccount(int accountId) {
        BitSet accountIds = new BitSet();
        accountIds.set(accountId);
        return accountIds;
    }

    long endExport(String account) {
        int accountId = Validation.requireKnownName("account", accounts, account);
        if (state.routes.findRoutedAccountIds().get(accountId)) {
            throw new CommandRefusal("account '" + account + "' still has a route in this group");
        }
        new ReleasedAccounts(state).countExport(accountId);
        setExported(accounts, accountId, true);
        return 1;
    }

    /** Makes a restored group the account's holder, in the step in which {@code positionImport} adds its positions. */
    long regainAccount(String account, LongSupplier positionImport) {
        int accountId = Validation.requireKnownName("account", accounts, account);
        if (!state.group.isSet(GroupTable.IS_RESTORE_UNCONFIRMED)
                || state.hasRoute(accountId)
                || accounts.hasLeftGroup(accountId)) {
            throw new CommandRefusal("account '" + account + "' is not being imported into an unconfirmed restore");
        }
        long rowCount = positionImport.getAsLong();
        accounts.setFlag(accountId, AccountTable.IS_RELEASED, true);
        return rowCount;
    }

    /** Precedes {@link #updateAccountFlags}. */
    static void recordReleases(EngineServices services, BitSet oldRoutedAccountIds) {
        BitSet releasedIds = (BitSet) oldRoutedAccountIds.clone();
        releasedIds.andNot(services.state().routes.findRoutedAccountIds());
        new ReleasedAccounts(services.state()).copyAccounts(releasedIds);
        new RecoveredFills(services).reportLateExecutions(releasedIds);
    }

    long endExecutionTransfer(String transferId, int holderId) {
        Validation.requireRange("holderId", holderId, 0, Validation.MAX_ID);
        return state.movedExecutions.endTransfer(parseTransferId(transferId), holderId, state.transferredExecutions)
                ? 1
                : 0;
    }

    static long parseTransferId(String transferId) {
        if (!transferId.matches("\\p{XDigit}{16}")) {
            throw new CommandRefusal("transferId '" + transferId + "' must have 16 hexadecimal digits");
        }
        return HexFormat.fromHexDigitsToLong(transferId);
    }

    long reserveSession(int sessionId, int groupId) {
        Validation.requireRange("groupId", groupId, 0, Validation.MAX_ID);
        state.reservedSessions.putReservation(Validation.requireId("sessionId", sessionId), groupId);
        return 1;
    }

    long registerGroup(int groupId) {
        ScopeLimitCommands.validateNewGroup(state, groupId);
        return state.registeredGroups.addId(Validation.requireId("groupId", groupId)) ? 1 : 0;
    }

    long unregisterGroup(int groupId) {
        return state.registeredGroups.removeId(groupId) ? 1 : 0;
    }

    private static void setExported(AccountTable accounts, int accountId, boolean isExported) {
        accounts.setFlag(accountId, AccountTable.IS_RELEASED, false);
        accounts.setFlag(accountId, AccountTable.IS_EXPORTED, isExported);
    }
}
