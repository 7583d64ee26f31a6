/** Replays the entries of versions 1 to 4 with their frozen engine, and converts its state at the activation of version 5. */
package com.rakestone.engine.upgrade;
