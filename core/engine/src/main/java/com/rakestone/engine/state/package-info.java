/** The replicated state: one class for each table, with its columns and the invariants that are local to it. */
package com.rakestone.engine.state;
