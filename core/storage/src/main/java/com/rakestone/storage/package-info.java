/** Journal segments, snapshot files and checksums. */
package com.rakestone.storage;
