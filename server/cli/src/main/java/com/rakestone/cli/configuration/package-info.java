/** Admin commands that check and change the cluster's configuration and keys. */
package com.rakestone.cli.configuration;
