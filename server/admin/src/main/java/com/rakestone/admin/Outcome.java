package com.rakestone.admin;

/** How an admin request ended. */
public enum Outcome {
    DONE,

    /** The request is invalid or not permitted, and changed nothing. */
    REFUSED,

    /** The replica is not the primary, or could not be reached. The request may have been applied, and is safe to retry. */
    UNKNOWN
}
