/** The admin port of a replica, and the initial configuration of a new group. */
package com.rakestone.gateway.admin;
