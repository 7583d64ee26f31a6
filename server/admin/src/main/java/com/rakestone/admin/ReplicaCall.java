package com.rakestone.admin;

import org.jspecify.annotations.Nullable;

/** A single attempt to get a reply from one replica. */
final class ReplicaCall implements Call {
    private final AdminLink link;
    private @Nullable AdminReply reply;

    ReplicaCall(AdminLink link, AdminRequest request) {
        this.link = link;
        link.send(request);
    }

    @Override
    public boolean poll(long nowNs) {
        if (reply == null) {
            reply = link.poll(nowNs);
        }
        return reply != null;
    }

    @Override
    public AdminReply getReply() {
        return reply == null ? AdminReply.ofUnknownOutcome("no reply before the timeout") : reply;
    }
}
