/** Example strategies. */
package com.rakestone.examples;
