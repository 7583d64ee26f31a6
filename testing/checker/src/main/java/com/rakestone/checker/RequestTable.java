package com.rakestone.checker;

import org.jspecify.annotations.Nullable;

/**
 * Finds one strategy's requests by group and ID. The bucket is the ID modulo a prime, without mixing, so increasing IDs
 * use adjacent buckets; a general-purpose hash map would miss the CPU cache on every lookup.
 */
final class RequestTable {
    private final Request[] buckets;

    RequestTable(int requestCount) {
        int bucketCount = Math.max(3, requestCount | 1);
        while (hasOddDivisor(bucketCount)) {
            bucketCount += 2;
        }
        buckets = new Request[bucketCount];
    }

    void addRequest(Request request) {
        int index = Math.floorMod(request.clientOrderId, buckets.length);
        request.nextInBucket = buckets[index];
        buckets[index] = request;
    }

    @Nullable
    Request findRequest(int groupId, long clientOrderId) {
        Request request = buckets[Math.floorMod(clientOrderId, buckets.length)];
        while (request != null && (request.clientOrderId != clientOrderId || request.groupId != groupId)) {
            request = request.nextInBucket;
        }
        return request;
    }

    /** Returns the order whose chain includes {@code clientOrderId}. */
    @Nullable
    Order findOrder(int groupId, long clientOrderId) {
        Request request = findRequest(groupId, clientOrderId);
        return request == null ? null : request.order;
    }

    private static boolean hasOddDivisor(int number) {
        for (int divisor = 3; divisor <= number / divisor; divisor += 2) {
            if (number % divisor == 0) {
                return true;
            }
        }
        return false;
    }
}
