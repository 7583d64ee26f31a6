package com.rakestone.gateway.session;

import com.rakestone.engine.api.LoginState;
import com.rakestone.engine.api.VenueQueue;

/** The part of a session's replicated state that rarely changes. {@link VenueQueue} describes the values. */
public record ReplicatedSessionState(
        boolean isDown,
        boolean hasBreak,
        boolean isResetDue,
        long incarnation,
        long directCancelCount,
        LoginState login,
        VenueQueue.Pause pause) {
    static final ReplicatedSessionState INITIAL =
            new ReplicatedSessionState(false, false, false, 0, 0, LoginState.NONE, VenueQueue.Pause.NONE);

    /** Returns this instance if no value has changed. */
    ReplicatedSessionState updateFrom(VenueQueue queue) {
        LoginState newLogin = queue.updateLoginState(login);
        boolean isCurrent = newLogin.equals(login)
                && isDown == queue.isDown()
                && hasBreak == queue.hasBreak()
                && isResetDue == queue.isResetDue()
                && incarnation == queue.getIncarnation()
                && directCancelCount == queue.getDirectCancelCount()
                && pause == queue.getPause();
        return isCurrent
                ? this
                : new ReplicatedSessionState(
                        queue.isDown(),
                        queue.hasBreak(),
                        queue.isResetDue(),
                        queue.getIncarnation(),
                        queue.getDirectCancelCount(),
                        newLogin,
                        queue.getPause());
    }
}
