/** The strategy library. */
package com.rakestone.client;
