package com.rakestone.admin;

/** One request in progress. */
interface Call {
    /** Advances the request and returns whether {@link #getReply} is final. */
    boolean poll(long nowNs);

    /** Returns the final reply or, before there is one, the reply to report at a timeout. */
    AdminReply getReply();
}
