/** The files of a history. testing/checker/README.md defines their formats. */
package com.rakestone.checker.csv;
