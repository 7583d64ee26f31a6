/**
 * The raw log of FIX messages. A session thread copies each read and write to a queue, and the log's own thread splits
 * them into messages, removes the credentials and writes the files.
 */
package com.rakestone.gateway.adapters.fix.log;
