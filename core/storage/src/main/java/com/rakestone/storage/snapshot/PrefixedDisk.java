package com.rakestone.storage.snapshot;

import com.rakestone.storage.disk.Disk;
import com.rakestone.storage.disk.DiskFile;
import com.rakestone.storage.disk.ForwardingDisk;
import com.rakestone.storage.disk.OpenMode;
import java.util.List;

/** The files of a disk whose names start with {@code prefix}, named without it. */
final class PrefixedDisk extends ForwardingDisk {
    private final String prefix;

    PrefixedDisk(Disk disk, String prefix) {
        super(disk);
        this.prefix = prefix;
    }

    @Override
    public DiskFile open(String name, OpenMode mode) {
        return super.open(prefix + name, mode);
    }

    @Override
    public boolean exists(String name) {
        return super.exists(prefix + name);
    }

    @Override
    public List<String> list(String namePrefix) {
        return super.list(prefix + namePrefix).stream()
                .map(name -> name.substring(prefix.length()))
                .toList();
    }

    @Override
    public void rename(String sourceName, String targetName) {
        super.rename(prefix + sourceName, prefix + targetName);
    }

    @Override
    public void createLink(String existingName, String linkName) {
        super.createLink(prefix + existingName, prefix + linkName);
    }

    @Override
    public int getLinkCount(String name) {
        return super.getLinkCount(prefix + name);
    }

    @Override
    public boolean hasChangedSince(String name, String referenceName) {
        return super.hasChangedSince(prefix + name, prefix + referenceName);
    }

    @Override
    public void delete(String name) {
        super.delete(prefix + name);
    }
}
