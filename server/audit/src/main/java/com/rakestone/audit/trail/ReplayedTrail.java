package com.rakestone.audit.trail;

import com.rakestone.audit.replay.GroupJournal;
import com.rakestone.audit.replay.Replay;
import com.rakestone.audit.replay.ReplayOptions;
import java.util.List;
import java.util.function.Consumer;

/** A trail that replays the journal for each question. */
public record ReplayedTrail(GroupJournal journal, ReplayOptions options) implements Trail {
    public static List<Trail> ofJournals(List<GroupJournal> journals, ReplayOptions options) {
        return journals.stream()
                .<Trail>map(journal -> new ReplayedTrail(journal, options))
                .toList();
    }

    @Override
    public void readRecords(TrailFilter filter, Consumer<TrailRecord> consumer) {
        try (Replay replay = new Replay(journal, options)) {
            replay.run(new TrailBuilder(replay, filter.strategyId(), record -> {
                if (filter.matchesRecord(record)) {
                    consumer.accept(record);
                }
            }));
        }
    }

    @Override
    public List<OrderHistory> findHistories(int strategyId, long clientOrderId) {
        OrderSearch.Pass pass = consumer -> {
            try (Replay replay = new Replay(journal, options)) {
                RiskSource risk = new EngineRisk(replay);
                replay.run(new TrailBuilder(replay, strategyId, record -> consumer.accept(record, risk)));
            }
        };
        return new OrderSearch(pass, options.scratchDisk(), clientOrderId).findHistories();
    }
}
