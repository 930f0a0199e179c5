package io.cellgate.node.service;

import io.cellgate.transport.Connection;
import io.cellgate.transport.Message;

/** A writable connection that discards what is sent. */
public class IdleConnection implements Connection {
  @Override
  public String getPeerId() {
    return "router";
  }

  @Override
  public void send(Message message) {}

  @Override
  public boolean isWritable() {
    return true;
  }

  @Override
  public void close() {}
}
