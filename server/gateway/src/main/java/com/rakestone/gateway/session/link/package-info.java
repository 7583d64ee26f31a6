/** Connections to a venue that authenticates by its own protocol and may hold an earlier logon. The adapters share them. */
package com.rakestone.gateway.session.link;
