/** Admin commands that maintain and recover a group's replicas. */
package com.rakestone.cli.replica;
