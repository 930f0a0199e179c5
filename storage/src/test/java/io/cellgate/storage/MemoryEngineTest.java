package io.cellgate.storage;

final class MemoryEngineTest extends EngineContract {
  @Override
  Engine openEngine() {
    return new MemoryEngine();
  }
}
