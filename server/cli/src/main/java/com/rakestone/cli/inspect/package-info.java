/** Commands that read a replica's files, and never write or lock them. */
package com.rakestone.cli.inspect;
