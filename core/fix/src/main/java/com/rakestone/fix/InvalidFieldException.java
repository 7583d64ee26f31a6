package com.rakestone.fix;

import org.jspecify.annotations.Nullable;

/** A field of a well-formed message is missing, or has a value that the gateway cannot book. */
public final class InvalidFieldException extends Exception {
    private static final long serialVersionUID = 1;

    private final int tag;

    InvalidFieldException(int tag, @Nullable CharSequence value, String expected) {
        super(
                value == null ? "tag " + tag + " is missing" : tag + "=" + value + " is not " + expected,
                null,
                false,
                false);
        this.tag = tag;
    }

    public int getTag() {
        return tag;
    }
}
