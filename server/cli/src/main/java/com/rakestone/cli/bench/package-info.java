/** The commands that generate load and check its history. */
package com.rakestone.cli.bench;
