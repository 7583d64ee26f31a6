package com.rakestone.storage.metadata;

import com.rakestone.storage.disk.StorageException;
import java.util.stream.Stream;

/** Why a data directory must not be used again.  */
public enum Exclusion {
    NONE(0),
    /** Its state differed from the state on which a quorum agreed. */
    DIVERGED(1),
    /** Another process has joined the group with its replica ID. */
    REPLACED(2),
    /** Its group has been promoted or restored at another site. */
    SUPERSEDED(3);

    private final byte code;

    Exclusion(int code) {
        this.code = (byte) code;
    }

    static Exclusion fromCode(byte code) {
        return Stream.of(values())
                .filter(exclusion -> exclusion.code == code)
                .findFirst()
                .orElseThrow(() -> new StorageException("The metadata has the unknown exclusion code " + code));
    }

    byte getCode() {
        return code;
    }
}
