package io.cellgate.node.state;

import io.cellgate.core.shard.Cursor;

/** A base for cursors that observe another cursor. */
public abstract class ForwardingCursor implements Cursor {
  private final Cursor delegate;

  protected ForwardingCursor(Cursor delegate) {
    this.delegate = delegate;
  }

  @Override
  public boolean advance() {
    return delegate.advance();
  }

  @Override
  public void stopAtTombstones() {
    delegate.stopAtTombstones();
  }

  @Override
  public boolean isTombstone() {
    return delegate.isTombstone();
  }

  @Override
  public byte[] getKey() {
    return delegate.getKey();
  }

  @Override
  public byte[] getValue() {
    return delegate.getValue();
  }

  @Override
  public void close() {
    delegate.close();
  }
}
