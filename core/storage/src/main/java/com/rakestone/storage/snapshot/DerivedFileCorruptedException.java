package com.rakestone.storage.snapshot;

/** A derived file does not hold the bytes that were written to it. The replica must stop and rebuild its files. */
public class DerivedFileCorruptedException extends RuntimeException {
    private static final long serialVersionUID = 1L;

    public DerivedFileCorruptedException(String message) {
        super(message);
    }
}
