package com.rakestone.transport;

/**
 * The capacities of a connection's two buffers.
 *
 * @param receiveCapacity also the longest frame that the connection accepts
 */
public record BufferSizes(int receiveCapacity, int sendCapacity) {}
