/** The records of a run: what the strategies sent and received, and what the venues recorded. */
package com.rakestone.checker.history;
