package com.rakestone.legacy.v4.engine.admin;

/** The work of a command for one staged row. Neither method allocates for a valid row whose names are known. */
interface RowHandler {
    /** Throws {@link CommandRefusal} for an invalid row, and counts what a valid one would add to the state. */
    void validateRow(int row);

    /** Adds the names and the empty position that a row needs. Every row has been validated. */
    void prepareRow(int row);
}
