package com.rakestone.gateway.adapters.simulated;

/** Identifies one logon of a session. {@code logonNumber} distinguishes the logons of one epoch. */
record LogonId(int sessionId, long epoch, long logonNumber) {}
