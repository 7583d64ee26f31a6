package com.rakestone.audit.trail;

import com.rakestone.audit.replay.Replay;
import com.rakestone.engine.CommandFrames;
import com.rakestone.engine.api.CommandResult;
import com.rakestone.engine.api.KeyIdentity;
import com.rakestone.engine.api.LimitValues;
import com.rakestone.engine.api.ResultData;
import com.rakestone.protocol.Scale;
import com.rakestone.protocol.reference.LimitType;
import com.rakestone.protocol.sbe.CommandEntryDecoder;
import com.rakestone.protocol.sbe.HaltScope;
import com.rakestone.protocol.sbe.Role;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.agrona.DirectBuffer;

/** Converts an admin command and its result into records. */
final class CommandRecords {
    private CommandRecords() {}

    /** Returns the command's record followed by one for each limit that it changed; nothing for a query. */
    static List<TrailRecord> convertCommand(Replay replay, DirectBuffer frame, CommandResult result) {
        CommandEntryDecoder entry = CommandFrames.decodeCommand(frame, 0);
        if (entry.type().name().startsWith("QUERY_")) {
            return List.of();
        }
        TrailRecord command =
                new TrailRecord(replay, TrailRecord.Category.ADMIN, entry.type().name());
        command.author = entry.author();
        command.reason = entry.reason();
        command.key =
                CommandFrames.decodeKey(frame, 0).map(KeyIdentity::toString).orElse("");
        command.detail = describeTarget(entry) + describeResult(result);
        if (result.data() instanceof ResultData.ExchangeRate exchangeRate) {
            command.detail += ", exchange_rate " + exchangeRate.rate();
        }
        if (result.data() instanceof ResultData.ScopeLimits scopeLimits) {
            command.detail += scopeLimits.limits().entrySet().stream()
                    .map(limit -> ", " + limit.getKey().getColumnName() + " "
                            + limit.getKey().formatValue(limit.getValue()))
                    .collect(Collectors.joining());
        }
        List<TrailRecord> records = new ArrayList<>(List.of(command));
        if (result.data() instanceof ResultData.LimitChanges changes) {
            changes.changes().forEach(change -> records.add(convertChange(replay, change)));
        }
        return records;
    }

    private static String describeTarget(CommandEntryDecoder entry) {
        String target = Stream.of(
                        entry.scope() == HaltScope.NULL_VAL ? "" : entry.scope().name(),
                        entry.role() == Role.NULL_VAL ? "" : entry.role().name(),
                        entry.targetId() == 0 ? "" : Integer.toString(entry.targetId()),
                        entry.targetName())
                .filter(word -> !word.isEmpty())
                .collect(Collectors.joining(" "));
        return target.isEmpty() ? "" : target + ": ";
    }

    private static String describeResult(CommandResult result) {
        if (result.isRetry()) {
            return "repeats the command at index " + result.journalIndex();
        }
        return result.status() + ", "
                + (result.detail().isEmpty() ? result.affectedCount() + " affected" : result.detail());
    }

    private static TrailRecord convertChange(Replay replay, ResultData.LimitChange change) {
        TrailRecord record = new TrailRecord(replay, TrailRecord.Category.ADMIN, "LIMIT_CHANGED");
        record.account = change.account();
        record.symbol = change.symbol();
        record.author = change.attribution().author();
        record.key = change.attribution().key();
        record.reason = change.attribution().reason();
        Scale scale = replay.getReferenceData().getScale(change.symbol());
        record.detail = change.type().getColumnName() + " from " + formatLimit(change.type(), change.oldValue(), scale)
                + " to " + formatLimit(change.type(), change.newValue(), scale);
        return record;
    }

    private static String formatLimit(LimitType type, long value, Scale scale) {
        return value == LimitValues.UNSET ? "unset" : type.formatValue(value, scale);
    }
}
