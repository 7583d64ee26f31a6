package com.rakestone.config;

import java.util.Locale;

/** The session layer of a simulated FIX venue. */
public enum FixAcceptorName {
    QUICKFIXJ,
    LEAN;

    /** Returns the assignment to {@link VenueSwitches} that selects this acceptor. */
    public String formatSwitch() {
        return "fix_acceptor=" + name().toLowerCase(Locale.ROOT);
    }
}
