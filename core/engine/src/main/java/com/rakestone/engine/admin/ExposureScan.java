package com.rakestone.engine.admin;

import static com.rakestone.engine.table.SlotTable.NO_ROW;

import com.rakestone.engine.api.ExposureReport;
import com.rakestone.engine.api.ResultData;
import com.rakestone.engine.order.EngineServices;
import com.rakestone.engine.risk.Exposure;
import com.rakestone.engine.state.AccountTable;
import com.rakestone.engine.state.PositionTable;
import com.rakestone.engine.state.State;
import com.rakestone.protocol.reference.LimitType;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.Queue;
import org.agrona.collections.IntArrayList;

/**
 * Finds the positions that are closest to their limits, in short steps on the engine's thread. It only reads the state,
 * which may change between steps. See journal/monitoring-state.md.
 */
public final class ExposureScan {
    public static final int MAX_SHARED_POSITIONS = 1024;

    private static final int POSITIONS_PER_STEP = 512;
    private static final int COPIED_ROWS_PER_STEP = 128;
    private static final LimitType[] LIMIT_TYPES = {LimitType.MAX_LONG_POSITION, LimitType.MAX_SHORT_POSITION};

    private record SharedPosition(int accountId, int position, double magnitude) {}

    private final State state;
    private final Exposure exposure;
    private final Queries queries;
    private final int accountCount;

    /** Both are indexed by limit type, then by account ID. */
    private final int[][] highestPositions;

    private final double[][] highestRatios;

    /** Another group can add to or offset a shared position, so one that is not its account's highest also counts. */
    private final Queue<SharedPosition> sharedByMagnitude =
            new PriorityQueue<>(Comparator.comparingDouble(SharedPosition::magnitude));

    private final Queue<SharedPosition> sharedByAccount =
            new PriorityQueue<>(Comparator.comparingInt(SharedPosition::accountId));
    private final List<ResultData.AccountExposure> accounts = new ArrayList<>();
    private double maxOmittedRatio;
    private int nextPosition = NO_ROW + 1;
    private int readPositionCount;
    private boolean hasReadPositions;

    public ExposureScan(EngineServices services) {
        state = services.state();
        exposure = services.exposure();
        queries = new Queries(services);
        accountCount = state.accounts.size();
        highestPositions = new int[LIMIT_TYPES.length][accountCount];
        highestRatios = new double[LIMIT_TYPES.length][accountCount];
    }

    /** Runs one step, and returns the report after the last one. */
    public Optional<ExposureReport> runStep() {
        // Loading a snapshot can remove accounts.
        int endAccountId = Math.min(accountCount, state.accounts.size());
        if (!hasReadPositions) {
            readPositions();
        } else if (accounts.size() < endAccountId) {
            copyAccounts(endAccountId);
        } else {
            return Optional.of(
                    new ExposureReport(accounts, accounts.size(), maxOmittedRatio, queries.listScopeLimits()));
        }
        return Optional.empty();
    }

    private void readPositions() {
        int endPosition = Math.min(nextPosition + POSITIONS_PER_STEP, state.positions.getRowLimit());
        for (; nextPosition < endPosition; nextPosition++) {
            if (state.positions.isAllocated(nextPosition)) {
                readPositionCount++;
                rankPosition(nextPosition);
            }
        }
        if (readPositionCount >= state.positions.size() || nextPosition >= state.positions.getRowLimit()) {
            hasReadPositions = true;
            sharedByAccount.addAll(sharedByMagnitude);
        }
    }

    private void rankPosition(int position) {
        int accountId = state.positions.getInt(position, PositionTable.ACCOUNT_ID);
        if (accountId >= accountCount || !state.positions.hasExposure(position)) {
            return;
        }
        double magnitude = 0;
        for (int typeIndex = 0; typeIndex < LIMIT_TYPES.length; typeIndex++) {
            double ratio = ExposureReport.computeRatio(
                    (double) exposure.getPositionUsage(position, LIMIT_TYPES[typeIndex]),
                    state.limits.getPositionLimit(
                            accountId,
                            state.positions.getInt(position, PositionTable.SYMBOL_ID),
                            position,
                            LIMIT_TYPES[typeIndex]));
            magnitude = Math.max(magnitude, Math.abs(ratio));
            if (ratio > highestRatios[typeIndex][accountId]) {
                highestRatios[typeIndex][accountId] = ratio;
                highestPositions[typeIndex][accountId] = position;
            }
        }
        if (magnitude > maxOmittedRatio && state.accounts.isSet(accountId, AccountTable.IS_SHARED)) {
            sharedByMagnitude.add(new SharedPosition(accountId, position, magnitude));
            if (sharedByMagnitude.size() > MAX_SHARED_POSITIONS) {
                maxOmittedRatio = sharedByMagnitude.remove().magnitude();
            }
        }
    }

    private void copyAccounts(int endAccountId) {
        List<AccountPage.Segment> segments = new ArrayList<>();
        int rowCount = 0;
        for (int accountId = accounts.size();
                accountId < endAccountId && rowCount < COPIED_ROWS_PER_STEP;
                accountId++) {
            AccountPage.Segment segment = new AccountPage.Segment(accountId, true, new IntArrayList());
            while (!sharedByAccount.isEmpty() && sharedByAccount.element().accountId() == accountId) {
                addPosition(segment, sharedByAccount.remove().position());
            }
            for (int[] positions : highestPositions) {
                if (!segment.positions().containsInt(positions[accountId])) {
                    addPosition(segment, positions[accountId]);
                }
            }
            segments.add(segment);
            rowCount += 1 + segment.positions().size();
        }
        accounts.addAll(queries.getExposures(new AccountPage(segments, 0)).accounts());
    }

    /** The row may have been deleted or reused since it was read. */
    private void addPosition(AccountPage.Segment segment, int position) {
        if (state.positions.isAllocated(position)
                && state.positions.getInt(position, PositionTable.ACCOUNT_ID) == segment.accountId()) {
            segment.positions().addInt(position);
        }
    }
}
