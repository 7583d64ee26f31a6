package com.rakestone.bench.stage;

/** What one gateway recorded about itself during a run. */
public record GatewayRecording(String name, int groupId, GatewayTrace trace, Pauses pauses) {}
