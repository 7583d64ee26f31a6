/** Commands that connect as a strategy. */
package com.rakestone.cli.strategy;
