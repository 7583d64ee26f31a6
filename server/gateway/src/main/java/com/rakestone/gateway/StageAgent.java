package com.rakestone.gateway;

import com.rakestone.gateway.pipeline.Stage;
import org.agrona.concurrent.Agent;

/** An agent and the stage instance whose thread must run it. */
public record StageAgent(Stage stage, int instanceIndex, Agent agent) {}
