/** The stages that own strategy connections: logons and requests in, events out. */
package com.rakestone.gateway.strategy;
