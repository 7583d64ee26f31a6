/**
 * Admin commands and queries. A command validates all of its input before it changes anything. These classes are off
 * the order path, so they allocate freely.
 */
package com.rakestone.engine.admin;
