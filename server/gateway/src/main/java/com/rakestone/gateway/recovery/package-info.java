/** Compares a group's surviving disks with its venues before a replica joins without one of its peers. */
package com.rakestone.gateway.recovery;
