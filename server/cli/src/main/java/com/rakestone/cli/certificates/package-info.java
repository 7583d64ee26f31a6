/** Creates, renews and replaces the TLS files of a key directory. */
package com.rakestone.cli.certificates;
