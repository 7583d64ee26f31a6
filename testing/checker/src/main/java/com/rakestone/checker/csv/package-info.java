/** The files of a history. docs/history.md defines their formats. */
package com.rakestone.checker.csv;
