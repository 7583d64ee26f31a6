/** What the checker returns: violations, counts and the times of each request. */
package com.rakestone.checker.result;
