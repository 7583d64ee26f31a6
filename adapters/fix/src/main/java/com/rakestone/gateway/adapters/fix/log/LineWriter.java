package com.rakestone.gateway.adapters.fix.log;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.rakestone.fix.Framing;
import com.rakestone.fix.Timestamp;
import com.rakestone.protocol.AsciiWords;
import com.rakestone.protocol.LittleEndian;
import java.io.IOException;
import java.util.HexFormat;
import java.util.concurrent.TimeUnit;
import org.agrona.ExpandableArrayBuffer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Formats and buffers the lines of the log. While its files cannot be written, it discards the lines and counts them. */
final class LineWriter implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(LineWriter.class);
    private static final int FLUSH_LENGTH = 64 * 1024;
    private static final long RETRY_INTERVAL_NS = TimeUnit.SECONDS.toNanos(1);
    private static final HexFormat HEX = HexFormat.of();

    private final LogFiles files;
    private final Timestamp time = LogLine.createTimestamp();
    private final ExpandableArrayBuffer lines = new ExpandableArrayBuffer(2 * FLUSH_LENGTH);
    private int length;
    private int lineCount;
    private long lostLineCount;
    private long failureTimeNs;

    LineWriter(LogFiles files) {
        this.files = files;
    }

    /** Sets the time of the next lines. */
    void setTime(long wallClockNs) {
        time.setTime(wallClockNs);
    }

    void writeLine(int sessionId, LineType type, String text) {
        writeLine(sessionId, type, text.getBytes(ISO_8859_1), 0, text.length());
    }

    void writeLine(int sessionId, LineType type, byte[] bytes, int startOffset, int endOffset) {
        if (length == 0 && lostLineCount > 0) {
            if (Math.abs(time.getTimeNs() - failureTimeNs) < RETRY_INTERVAL_NS) {
                lostLineCount++;
                return;
            }
            byte[] notice = (lostLineCount + " lines could not be written").getBytes(ISO_8859_1);
            appendLine(0, LineType.LOST, notice, 0, notice.length);
        }
        appendLine(sessionId, type, bytes, startOffset, endOffset);
        lineCount++;
        if (length >= FLUSH_LENGTH) {
            flush();
        }
    }

    void flush() {
        if (length == 0) {
            return;
        }
        try {
            files.appendLines(lines.byteArray(), length);
            lostLineCount = 0;
        } catch (IOException cause) {
            if (lostLineCount == 0) {
                LOG.warn("The FIX log discards messages until it can be written again: {}", cause.toString());
            }
            lostLineCount += lineCount;
            failureTimeNs = time.getTimeNs();
        }
        length = 0;
        lineCount = 0;
    }

    @Override
    public void close() {
        flush();
        files.close();
    }

    private void appendLine(int sessionId, LineType type, byte[] bytes, int startOffset, int endOffset) {
        lines.checkLimit(length + LogLine.MAX_PREFIX_LENGTH + "\\xFF".length() * (endOffset - startOffset) + 1);
        byte[] target = lines.byteArray();
        length = time.putText(target, length);
        target[length++] = ' ';
        length += lines.putNaturalIntAscii(length, sessionId);
        target[length++] = ' ';
        length += lines.putStringWithoutLengthAscii(length, type.name());
        target[length++] = ' ';
        for (int offset = startOffset; offset < endOffset; ) {
            if (offset + Long.BYTES <= endOffset && isPlainWord(LittleEndian.getLong(bytes, offset))) {
                LittleEndian.putLong(target, length, LittleEndian.getLong(bytes, offset));
                length += Long.BYTES;
                offset += Long.BYTES;
            } else {
                appendByte(target, bytes[offset++]);
            }
        }
        target[length++] = '\n';
    }

    /** A venue's text must not start a line of its own, or control a terminal. */
    private void appendByte(byte[] target, byte value) {
        if (isPlainWord(AsciiWords.ONES * (value & 0xFF))) {
            target[length++] = value;
        } else {
            target[length++] = '\\';
            target[length++] = 'x';
            target[length++] = (byte) HEX.toHighHexDigit(value);
            target[length++] = (byte) HEX.toLowHexDigit(value);
        }
    }

    private static boolean isPlainWord(long word) {
        long plainBits = AsciiWords.findBytesInRange(word, ' ', '~') | AsciiWords.findBytes(word, Framing.SEPARATOR);
        return (plainBits & ~AsciiWords.findBytes(word, '\\')) == AsciiWords.HIGH_BITS;
    }
}
