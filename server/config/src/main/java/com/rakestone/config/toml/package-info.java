/** Strict mapping between TOML documents and records. */
package com.rakestone.config.toml;
