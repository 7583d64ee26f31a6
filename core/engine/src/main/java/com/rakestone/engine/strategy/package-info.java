/** The entries that come from strategies: logons and order requests. */
package com.rakestone.engine.strategy;
