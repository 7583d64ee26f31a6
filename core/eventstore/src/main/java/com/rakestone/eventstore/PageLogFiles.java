package com.rakestone.eventstore;

import com.rakestone.storage.disk.OpenMode;
import com.rakestone.storage.snapshot.DerivedFile;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentSkipListMap;
import org.agrona.CloseHelper;

/** The segment files of the {@link PageLog}. The background agent writes and retires them; any thread reads. */
final class PageLogFiles implements AutoCloseable {
    private static final String NAME_PREFIX = "events-";

    /** A short write delays the journal's next one least. Under load, writes grow to a whole chunk. */
    private static final int MIN_WRITE_PAGE_COUNT = 8;

    private final StoreResources resources;
    private final PageLog log;
    private final int segmentPageCount;
    private final Map<Long, Segment> segments = new ConcurrentSkipListMap<>();
    private final PageChunk writeChunk;
    private final Page page;
    private long firstSegmentNumber;

    private record Segment(PageFile writer, PageFile reader) implements AutoCloseable {
        @Override
        public void close() {
            CloseHelper.closeAll(writer, reader);
        }
    }

    PageLogFiles(StoreResources resources, PageLog log) {
        this.resources = resources;
        this.log = log;
        segmentPageCount = resources.options.segmentPageCount();
        writeChunk = resources.createChunk();
        page = resources.createPage();
    }

    /** Opens the segments that hold the log's pages, and cuts whatever follows those pages. */
    void openSegments() {
        firstSegmentNumber = log.getFirstRetainedPage() / segmentPageCount;
        List<DerivedFile> files = listFiles(log.getFirstRetainedPage(), log.getPageCount());
        for (DerivedFile file : files) {
            PageFile segment = PageFile.openExisting(resources.disk, file, OpenMode.WRITE_DIRECT);
            addSegment(firstSegmentNumber + segments.size(), segment);
            segment.handle().truncate(file.length());
        }
        resources.removeUnlistedFiles(NAME_PREFIX, files, formatName(firstSegmentNumber));
    }

    /** Returns the files that hold a range of pages, with their lengths up to {@code endPageNumber}. */
    List<DerivedFile> listFiles(long firstPageNumber, long endPageNumber) {
        List<DerivedFile> files = new ArrayList<>();
        for (long number = firstPageNumber / segmentPageCount; number * segmentPageCount < endPageNumber; number++) {
            long pageCount = Math.min(segmentPageCount, endPageNumber - number * segmentPageCount);
            files.add(new DerivedFile(formatName(number), pageCount * resources.options.pageLength()));
        }
        return files;
    }

    void readPage(long pageNumber, PageChunk readChunk, Page target) {
        readChunk.readPage(
                getSegment(pageNumber / segmentPageCount).reader(), (int) (pageNumber % segmentPageCount), target);
    }

    /** Writes up to a chunk, once enough pages are full or a capture waits for them. Returns whether it wrote. */
    boolean writeNextChunk() {
        int chunkPageCount = resources.options.chunkPageCount();
        if (!log.hasUnwrittenCapture()
                && log.getUnwrittenPageCount() < Math.min(MIN_WRITE_PAGE_COUNT, chunkPageCount)) {
            return false;
        }
        long firstPageNumber = log.getWrittenPageCount();
        long segmentNumber = firstPageNumber / segmentPageCount;
        int pageIndex = (int) (firstPageNumber % segmentPageCount);
        if (pageIndex == 0) {
            addSegment(segmentNumber, PageFile.create(resources.disk, formatName(segmentNumber)));
        }
        long endPageNumber =
                Math.min(log.getPageCount(), firstPageNumber + Math.min(chunkPageCount, segmentPageCount - pageIndex));
        writeChunk.reset(pageIndex);
        for (long pageNumber = firstPageNumber; pageNumber < endPageNumber; pageNumber++) {
            if (!log.copyPage(pageNumber, page)) {
                throw new IllegalStateException("Unwritten page is not in memory: pageNumber=" + pageNumber);
            }
            writeChunk.addPage(page);
        }
        writeChunk.writeTo(getSegment(segmentNumber).writer());
        log.markWritten(endPageNumber);
        return true;
    }

    /** Retires the segments that hold only pages of earlier trading days. */
    void retireExpiredSegments() {
        long endNumber = Math.min(log.getFirstRetainedPage(), log.getWrittenPageCount()) / segmentPageCount;
        while (firstSegmentNumber < endNumber) {
            long number = firstSegmentNumber++;
            resources.retireFile(formatName(number), () -> CloseHelper.close(segments.remove(number)));
        }
    }

    @Override
    public void close() {
        segments.values().forEach(Segment::close);
    }

    private void addSegment(long number, PageFile writer) {
        segments.put(number, new Segment(writer, PageFile.openCached(resources.disk, writer.name())));
    }

    private Segment getSegment(long number) {
        return Objects.requireNonNull(segments.get(number), "segment");
    }

    private static String formatName(long segmentNumber) {
        return NAME_PREFIX + HexFormat.of().toHexDigits(segmentNumber, 10) + ".log";
    }
}
