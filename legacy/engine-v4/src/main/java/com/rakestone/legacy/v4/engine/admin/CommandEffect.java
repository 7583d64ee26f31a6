package com.rakestone.legacy.v4.engine.admin;

import com.rakestone.legacy.v4.engine.api.ResultData;

/** The parts of a {@link CommandResult} that depend on what an applied command did. */
record CommandEffect(long affectedCount, ResultData data) {
    static CommandEffect ofCount(long affectedCount) {
        return new CommandEffect(affectedCount, new ResultData.None());
    }
}
