/** Commands that format, start and stop processes. */
package com.rakestone.cli.node;
