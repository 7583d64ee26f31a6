/** Streaming CSV input and output. */
package com.rakestone.config.csv;
