/** The strategy processes, which send a spooled trace on time and record every event. */
package com.rakestone.bench.load;
