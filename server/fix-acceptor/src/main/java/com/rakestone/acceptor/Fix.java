package com.rakestone.acceptor;

/** The codes that the acceptor uses, and the tags that FIX 4.2 lacks. */
final class Fix {
    static final int TRADE_REPORT_TRANS_TYPE = 487;
    static final int SECONDARY_EXEC_ID = 527;
    static final int MASS_CANCEL_REQUEST_TYPE = 530;
    static final int MASS_CANCEL_RESPONSE = 531;
    static final int MASS_CANCEL_REJECT_REASON = 532;
    static final int MATURITY_DATE = 541;
    static final int NO_SIDES = 552;
    static final int PASSWORD = 554;
    static final int PREVIOUSLY_REPORTED = 570;
    static final int TRADE_REPORT_ID = 571;
    static final int ORD_STATUS_REQ_ID = 790;

    // MsgType
    static final char HEARTBEAT = '0';
    static final char TEST_REQUEST = '1';
    static final char RESEND_REQUEST = '2';
    static final char REJECT = '3';
    static final char SEQUENCE_RESET = '4';
    static final char LOGOUT = '5';
    static final char EXECUTION_REPORT = '8';
    static final char CANCEL_REJECT = '9';
    static final char LOGON = 'A';
    static final char NEW_ORDER = 'D';
    static final char CANCEL = 'F';
    static final char REPLACE = 'G';
    static final char STATUS_REQUEST = 'H';
    static final char BUSINESS_REJECT = 'j';
    static final char MASS_CANCEL = 'q';
    static final char MASS_CANCEL_REPORT = 'r';
    static final String TRADE_CAPTURE_REPORT = "AE";

    // OrdStatus, and ExecType as in FIX 4.4
    static final char NEW = '0';
    static final char PARTIALLY_FILLED = '1';
    static final char FILLED = '2';
    static final char DONE_FOR_DAY = '3';
    static final char CANCELED = '4';
    static final char REPLACED = '5';
    static final char PENDING_CANCEL = '6';
    static final char REJECTED = '8';
    static final char PENDING_NEW = 'A';
    static final char EXPIRED = 'C';
    static final char PENDING_REPLACE = 'E';
    static final char TRADE = 'F';
    static final char TRADE_CANCEL = 'H';
    static final char ORDER_STATUS = 'I';

    // SessionRejectReason
    static final int INVALID_TAG_NUMBER = 0;
    static final int REQUIRED_TAG_MISSING = 1;
    static final int TAG_NOT_DEFINED_FOR_TYPE = 2;
    static final int TAG_WITHOUT_VALUE = 4;
    static final int VALUE_INCORRECT = 5;
    static final int INCORRECT_DATA_FORMAT = 6;
    static final int COMP_ID_PROBLEM = 9;
    static final int SENDING_TIME_PROBLEM = 10;
    static final int INVALID_MSG_TYPE = 11;
    static final int REPEATED_TAG = 13;
    static final int TAG_OUT_OF_ORDER = 14;
    static final int GROUP_OUT_OF_ORDER = 15;
    static final int INCORRECT_GROUP_COUNT = 16;

    // BusinessRejectReason
    static final int UNSUPPORTED_MESSAGE_TYPE = 3;
    static final int APPLICATION_NOT_AVAILABLE = 4;
    static final int CONDITIONAL_TAG_MISSING = 5;

    static final char CANCEL_ALL_ORDERS = '7';

    private Fix() {}
}
