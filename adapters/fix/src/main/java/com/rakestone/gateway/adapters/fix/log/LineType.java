package com.rakestone.gateway.adapters.fix.log;

/** The third word of a line of the log, after its time and its session ID. */
public enum LineType {
    /** A message from the venue. */
    IN,
    /** A message to the venue. */
    OUT,
    /** A new connection. */
    CONNECT,
    /** Messages before this line are missing. The session ID is 0 if they may be of any session. */
    LOST
}
