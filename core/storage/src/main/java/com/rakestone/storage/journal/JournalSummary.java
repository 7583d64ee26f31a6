package com.rakestone.storage.journal;

import com.rakestone.storage.LogPosition;
import java.util.List;

/**
 * The result of reading a journal offline.
 *
 * @param firstIndex the first index read, or 0 if there was none; above the requested one if older entries are absent
 * @param last the last position read
 * @param problems each damaged file and each gap between the entries read
 */
public record JournalSummary(long firstIndex, LogPosition last, long entryCount, List<String> problems) {}
