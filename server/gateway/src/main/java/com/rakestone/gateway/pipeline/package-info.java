/** The queues and the published state through which a gateway's stages communicate. */
package com.rakestone.gateway.pipeline;
