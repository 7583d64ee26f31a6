package com.rakestone.ouchvenue;

/** A login that SoupBinTCP answers with a Login Rejected packet. */
public final class LoginRejectedException extends Exception {
    static final char NOT_AUTHORIZED = 'A';
    static final char SESSION_NOT_AVAILABLE = 'S';

    private static final long serialVersionUID = 1;

    private final char rejectCode;

    LoginRejectedException(char rejectCode) {
        super("login rejected with code " + rejectCode);
        this.rejectCode = rejectCode;
    }

    public byte getRejectCode() {
        return (byte) rejectCode;
    }
}
