/** SBE schemas, generated codecs and the frame format. */
package com.rakestone.protocol;
