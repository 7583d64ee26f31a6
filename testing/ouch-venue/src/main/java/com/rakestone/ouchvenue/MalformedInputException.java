package com.rakestone.ouchvenue;

import java.io.IOException;

/** A packet or message that has no meaning in its protocol. It has changed nothing, and ends its connection. */
public final class MalformedInputException extends IOException {
    private static final long serialVersionUID = 1;

    MalformedInputException(String problem) {
        super(problem);
    }
}
