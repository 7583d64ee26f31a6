/** Checks a recorded history against the promises. */
package com.rakestone.checker;
