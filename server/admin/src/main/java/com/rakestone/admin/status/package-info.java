/** What replicas report, and the trading state that follows from it. */
package com.rakestone.admin.status;
