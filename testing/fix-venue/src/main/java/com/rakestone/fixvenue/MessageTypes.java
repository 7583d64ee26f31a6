package com.rakestone.fixvenue;

/** The values of MsgType that the lean acceptor compares or sends. QuickFIX/J defines them as strings. */
final class MessageTypes {
    static final char HEARTBEAT = '0';
    static final char TEST_REQUEST = '1';
    static final char RESEND_REQUEST = '2';
    static final char REJECT = '3';
    static final char SEQUENCE_RESET = '4';
    static final char LOGOUT = '5';
    static final char EXECUTION_REPORT = '8';
    static final char ORDER_CANCEL_REJECT = '9';
    static final char LOGON = 'A';
    static final char NEW_ORDER = 'D';
    static final char CANCEL_REQUEST = 'F';
    static final char REPLACE_REQUEST = 'G';
    static final char STATUS_REQUEST = 'H';
    static final char BUSINESS_REJECT = 'j';

    private MessageTypes() {}

    static boolean isSessionType(char type) {
        return (type >= HEARTBEAT && type <= LOGOUT) || type == LOGON;
    }
}
