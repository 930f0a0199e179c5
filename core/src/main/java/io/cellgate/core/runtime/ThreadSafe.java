package io.cellgate.core.runtime;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * Marks a field that several {@link Partition}s change in one phase, with a lock or atomically. On
 * a class it marks all fields. The simulator reports every other field that two partitions change.
 */
@Retention(RetentionPolicy.RUNTIME)
@Target({ElementType.TYPE, ElementType.FIELD})
public @interface ThreadSafe {}
