package com.rakestone.checker.history;

/** The kind of a strategy's request. */
public enum Action {
    NEW,
    CANCEL,
    REPLACE,

    /** Cancels the strategy's open orders in the group that serves the row's venue. */
    CANCEL_ALL
}
