package com.rakestone.peer.orders;

import com.rakestone.peer.harness.Json;
import com.rakestone.protocol.reference.AccountLimits;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/**
 * The reference data and the size of a run, warm-up included.
 *
 * @param requestCounts for each participant, the requests from or to it; the strategies precede the venues
 */
record Job(int strategyCount, List<Integer> requestCounts, List<AccountLimits> accounts, List<Long> referencePrices) {
    private static final String FILE_NAME = "job.json";

    static Job readFrom(Path directory) throws IOException {
        return Json.parseValue(Files.readString(directory.resolve(FILE_NAME)), Job.class);
    }

    void writeTo(Path directory) throws IOException {
        Files.writeString(directory.resolve(FILE_NAME), Json.formatValue(this));
    }

    int countParticipants() {
        return requestCounts.size();
    }

    int countRequests() {
        return requestCounts.stream()
                .limit(strategyCount)
                .mapToInt(Integer::intValue)
                .sum();
    }
}
