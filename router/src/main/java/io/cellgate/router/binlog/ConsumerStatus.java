package io.cellgate.router.binlog;

/**
 * How far a router has sent the binlog to one consumer.
 *
 * @param lagNanos the age of the cut through which it has sent every transaction
 */
public record ConsumerStatus(
    long connectionId,
    String user,
    String address,
    long serverId,
    String fileName,
    long offset,
    long lagNanos) {}
