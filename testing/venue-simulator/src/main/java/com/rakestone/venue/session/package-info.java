/** What a venue remembers about each session, and the replay of reports and request status from it. */
package com.rakestone.venue.session;
