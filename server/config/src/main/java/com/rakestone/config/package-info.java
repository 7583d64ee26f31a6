/** Cluster configuration, keys and reference data files. */
package com.rakestone.config;
