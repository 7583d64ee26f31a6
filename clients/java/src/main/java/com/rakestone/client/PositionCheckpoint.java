package com.rakestone.client;

import java.util.List;
import java.util.Map;

/**
 * A strategy's own positions at one point in its event sequences. An {@link OrderCache} that starts from it adds the later
 * executions, provided that it is from the current trading day or the retained previous one.
 *
 * @param resumePoints by group ID; a group without one adds every execution from the others' trading day on, or of the current
 *     day if there is none
 */
public record PositionCheckpoint(List<StateImage.Position> positions, Map<Integer, ResumePoint> resumePoints) {
    public PositionCheckpoint {
        positions = List.copyOf(positions);
        resumePoints = Map.copyOf(resumePoints);
    }

    /** Returns the checkpoint of a strategy that started the current trading day with {@code positions}. */
    public static PositionCheckpoint ofOpeningPositions(List<StateImage.Position> positions) {
        return new PositionCheckpoint(positions, Map.of());
    }
}
