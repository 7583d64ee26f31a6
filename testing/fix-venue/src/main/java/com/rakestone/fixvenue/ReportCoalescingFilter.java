package com.rakestone.fixvenue;

import org.agrona.concurrent.UnsafeBuffer;
import org.apache.mina.core.buffer.IoBuffer;
import org.apache.mina.core.filterchain.IoFilterAdapter;
import org.apache.mina.core.session.IoSession;
import org.apache.mina.core.write.DefaultWriteRequest;
import org.apache.mina.core.write.WriteRequest;

/**
 * Joins the reports that one connection sends during a socket write into the next write. MINA otherwise makes a system
 * call for each message. The byte stream is unchanged. A session message is never buffered, because QuickFIX/J may close
 * the connection after it.
 */
final class ReportCoalescingFilter extends IoFilterAdapter {
    private static final int INITIAL_CAPACITY = 512;

    private IoBuffer bufferedBytes = createBuffer();
    private int pendingWriteCount;

    @Override
    public synchronized void filterWrite(NextFilter nextFilter, IoSession session, WriteRequest request) {
        IoBuffer message = (IoBuffer) request.getMessage();
        boolean isReport = FixFrames.isReport(new UnsafeBuffer(message.buf()), message.position());
        bufferedBytes.put(message);
        if (pendingWriteCount == 0 || !isReport) {
            writeBufferedBytes(nextFilter, session);
        }
    }

    @Override
    public synchronized void messageSent(NextFilter nextFilter, IoSession session, WriteRequest request) {
        if (--pendingWriteCount == 0 && bufferedBytes.position() > 0) {
            writeBufferedBytes(nextFilter, session);
        }
    }

    private void writeBufferedBytes(NextFilter nextFilter, IoSession session) {
        IoBuffer bytes = bufferedBytes.flip();
        bufferedBytes = createBuffer();
        pendingWriteCount++;
        nextFilter.filterWrite(session, new DefaultWriteRequest(bytes));
    }

    private static IoBuffer createBuffer() {
        return IoBuffer.allocate(INITIAL_CAPACITY).setAutoExpand(true);
    }
}
