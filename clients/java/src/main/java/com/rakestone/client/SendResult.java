package com.rakestone.client;

/** What became of a request that was passed to a {@link GatewayClient}. It is not the request's outcome. */
public enum SendResult {
    /** The client holds the request, and sends it to each primary until it is answered. */
    QUEUED,

    /** Too many requests are pending. Nothing was queued: call {@link GatewayClient#poll}, then repeat the call. */
    BACK_PRESSURED,

    /** The client is closed or terminated. Nothing was queued. */
    CLOSED
}
