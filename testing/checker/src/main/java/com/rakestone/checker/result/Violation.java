package com.rakestone.checker.result;

/**
 * One breach of a promise.
 *
 * @param strategyId 0 if the violation concerns no single strategy
 * @param clientOrderId 0 if the violation concerns no single request
 */
public record Violation(Check check, int strategyId, long clientOrderId, String evidence) {
    /** Returns one line that names the promise, the check, the strategy, the ID and the evidence. */
    @Override
    public String toString() {
        return "promise " + check.getPromise() + " " + check
                + (strategyId == 0 ? "" : " strategy=" + strategyId)
                + (clientOrderId == 0 ? "" : " client_order_id=" + clientOrderId)
                + ": " + evidence;
    }
}
