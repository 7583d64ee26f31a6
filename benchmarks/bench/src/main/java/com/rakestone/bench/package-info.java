/** Load generator, fault driver and reports. */
package com.rakestone.bench;
