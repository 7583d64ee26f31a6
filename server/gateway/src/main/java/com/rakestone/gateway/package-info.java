/** The replica process. */
package com.rakestone.gateway;
