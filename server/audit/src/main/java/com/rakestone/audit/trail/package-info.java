/** The audit trail: requests, events and commands as records, for exports and order histories. */
package com.rakestone.audit.trail;
