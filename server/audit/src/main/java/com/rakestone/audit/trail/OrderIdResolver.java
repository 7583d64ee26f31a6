package com.rakestone.audit.trail;

import com.rakestone.storage.disk.Disk;
import com.rakestone.storage.disk.DiskFile;
import com.rakestone.storage.disk.OpenMode;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Follows one ID back through its chain of targets to the new order. One strategy's (ID, target) pairs of the day go
 * to a scratch file; a target precedes the requests that name it, so one backward scan follows the whole chain.
 */
final class OrderIdResolver implements AutoCloseable {
    private static final String FILE_NAME = "order-links";
    private static final int LINK_LENGTH = 2 * Long.BYTES;

    private final long clientOrderId;
    private final Map<Integer, Long> orderIdsByDay;
    private final DiskFile file;
    private final ByteBuffer chunk;
    private long fileLength;
    private int tradingDay;

    /** Adds to {@code orderIdsByDay} the result for each day on which {@code clientOrderId} is used. */
    OrderIdResolver(Disk scratchDisk, long clientOrderId, Map<Integer, Long> orderIdsByDay) {
        this.clientOrderId = clientOrderId;
        this.orderIdsByDay = orderIdsByDay;
        chunk = ByteBuffer.allocate(scratchDisk.getChunkLength());
        file = scratchDisk.open(FILE_NAME, OpenMode.WRITE);
        // The event store owns the directory's names. The open handle remains usable.
        scratchDisk.delete(FILE_NAME);
    }

    void addRecord(TrailRecord record) {
        if (record.category != TrailRecord.Category.REQUEST || orderIdsByDay.containsKey(record.tradingDay)) {
            return;
        }
        if (record.tradingDay != tradingDay) {
            tradingDay = record.tradingDay;
            fileLength = 0;
            chunk.clear();
        }
        if (record.clientOrderId == clientOrderId) {
            orderIdsByDay.put(
                    tradingDay, record.origClientOrderId == 0 ? clientOrderId : findOrderId(record.origClientOrderId));
        } else if (record.isAdmission()) {
            appendLink(record);
        }
    }

    @Override
    public void close() {
        file.close();
    }

    private void appendLink(TrailRecord record) {
        if (!chunk.hasRemaining()) {
            file.write(fileLength, chunk.flip());
            fileLength += chunk.clear().capacity();
        }
        chunk.putLong(record.clientOrderId).putLong(record.origClientOrderId);
    }

    /** Only the first use of an ID counts, so an earlier link of an ID in the chain replaces the rest of the chain. */
    private long findOrderId(long targetId) {
        List<Long> chain = new ArrayList<>(List.of(targetId));
        Set<Long> chainIds = new HashSet<>(chain);
        do {
            for (int offset = chunk.position() - LINK_LENGTH; offset >= 0; offset -= LINK_LENGTH) {
                long id = chunk.getLong(offset);
                long linkTargetId = chunk.getLong(offset + Long.BYTES);
                if (chainIds.contains(id)) {
                    while (chain.get(chain.size() - 1) != id) {
                        chainIds.remove(chain.remove(chain.size() - 1));
                    }
                    if (linkTargetId != 0 && chainIds.add(linkTargetId)) {
                        chain.add(linkTargetId);
                    }
                }
            }
        } while (readPreviousChunk());
        return chain.get(chain.size() - 1);
    }

    private boolean readPreviousChunk() {
        if (fileLength == 0) {
            return false;
        }
        fileLength -= chunk.capacity();
        file.read(fileLength, chunk.clear());
        return true;
    }
}
