/** The rakestone command. */
package com.rakestone.cli;
