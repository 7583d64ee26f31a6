/** Turns a run's history and measurements into JSON, HTML and text. */
package com.rakestone.bench.report;
