/* Generated SBE (Simple Binary Encoding) message codecs.*/
/**
 * Messages between a gateway and a venue
 */
package com.rakestone.protocol.sbe;
