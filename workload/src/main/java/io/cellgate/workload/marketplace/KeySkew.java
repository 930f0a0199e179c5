package io.cellgate.workload.marketplace;

/** How unevenly requests choose their keys. */
public enum KeySkew {
  /** YCSB's exponent. */
  ZIPF(0.99),
  UNIFORM(0);

  final double exponent;

  KeySkew(double exponent) {
    this.exponent = exponent;
  }
}
