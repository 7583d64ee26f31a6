package com.rakestone.storage.disk;

import java.nio.ByteBuffer;
import java.util.List;

/** The base of a disk that changes some operations of another. */
public abstract class ForwardingDisk implements Disk {
    private final Disk delegate;

    protected ForwardingDisk(Disk delegate) {
        this.delegate = delegate;
    }

    @Override
    public DiskFile open(String name, OpenMode mode) {
        return delegate.open(name, mode);
    }

    @Override
    public boolean exists(String name) {
        return delegate.exists(name);
    }

    @Override
    public List<String> list(String prefix) {
        return delegate.list(prefix);
    }

    @Override
    public void rename(String sourceName, String targetName) {
        delegate.rename(sourceName, targetName);
    }

    @Override
    public void createLink(String existingName, String linkName) {
        delegate.createLink(existingName, linkName);
    }

    @Override
    public int getLinkCount(String name) {
        return delegate.getLinkCount(name);
    }

    @Override
    public boolean hasChangedSince(String name, String referenceName) {
        return delegate.hasChangedSince(name, referenceName);
    }

    @Override
    public void delete(String name) {
        delegate.delete(name);
    }

    @Override
    public final void syncDirectory() {
        delegate.syncDirectory();
    }

    @Override
    public final long getFreeBytes() {
        return delegate.getFreeBytes();
    }

    @Override
    public final int getSectorLength() {
        return delegate.getSectorLength();
    }

    @Override
    public final int getChunkLength() {
        return delegate.getChunkLength();
    }

    @Override
    public final ByteBuffer allocateBuffer(int capacity) {
        return delegate.allocateBuffer(capacity);
    }

    @Override
    public final Lock lock() {
        return delegate.lock();
    }

    @Override
    public final String toString() {
        return delegate.toString();
    }
}
