package com.rakestone.admin.status;

/**
 * One replica's connection for a venue session.
 *
 * @param isConnected whether this replica reaches the venue
 * @param isTrading whether this replica has logged on and reconciled, which only a primary does
 */
public record SessionStatus(int sessionId, String venue, boolean isConnected, boolean isTrading) {}
