package io.cellgate.simulation.scenario;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * Marks a scenario whose fault must stop or disconnect one shard and no other. On shared nodes the
 * same fault hits the other shards too, which is another scenario.
 */
@Target({ElementType.METHOD, ElementType.TYPE})
@Retention(RetentionPolicy.RUNTIME)
@interface OneReplicaPerNode {}
