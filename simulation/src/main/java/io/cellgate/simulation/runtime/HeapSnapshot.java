package io.cellgate.simulation.runtime;

import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.reflect.Array;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Deque;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The mutable fields, array elements and memory segments of an object graph, which it restores in
 * place. The JVM needs {@code --add-opens} for each of {@link #OPEN_PACKAGES}.
 */
final class HeapSnapshot {
  private static final Set<String> OPEN_PACKAGES =
      Set.of("java.io", "java.util", "java.util.concurrent", "java.util.concurrent.atomic");

  private static final ClassValue<List<Field>> INSTANCE_FIELDS =
      new ClassValue<>() {
        @Override
        protected List<Field> computeValue(Class<?> type) {
          List<Field> fields = new ArrayList<>();
          if (type.getName().startsWith("io.cellgate.")
              || type.getName().startsWith("io.netty.util.collection.")
              || OPEN_PACKAGES.contains(type.getPackageName())) {
            fields.addAll(Arrays.asList(type.getDeclaredFields()));
            fields.removeIf(field -> Modifier.isStatic(field.getModifiers()));
            fields.forEach(field -> field.setAccessible(true));
            fields.addAll(get(type.getSuperclass()));
          }
          return fields;
        }
      };

  private record FieldValue(Object owner, Field field, @Nullable Object value) {}

  private record ArrayValue(Object array, Object copy) {}

  private record SegmentValue(MemorySegment segment, byte[] copy) {}

  private final List<FieldValue> fieldValues = new ArrayList<>();
  private final List<ArrayValue> arrayValues = new ArrayList<>();
  private final List<SegmentValue> segmentValues = new ArrayList<>();

  /**
   * Records what {@code roots} reach without passing an object for which {@code isShared} holds.
   */
  HeapSnapshot(List<?> roots, Predicate<Object> isShared) {
    Set<Object> visited = Collections.newSetFromMap(new IdentityHashMap<>());
    Deque<Object> pending = new ArrayDeque<>(roots);
    while (!pending.isEmpty()) {
      Object object = pending.removeLast();
      if (visited.add(object) && !isShared.test(object)) {
        if (object.getClass().isArray()) {
          recordArray(object, pending);
        } else if (object instanceof MemorySegment segment) {
          segmentValues.add(new SegmentValue(segment, segment.toArray(ValueLayout.JAVA_BYTE)));
        } else {
          recordFields(object, pending);
        }
      }
    }
  }

  private void recordArray(Object array, Deque<Object> pending) {
    int length = Array.getLength(array);
    Object copy = Array.newInstance(array.getClass().getComponentType(), length);
    System.arraycopy(array, 0, copy, 0, length);
    arrayValues.add(new ArrayValue(array, copy));
    if (array instanceof Object[] elements) {
      Arrays.stream(elements).filter(element -> element != null).forEach(pending::add);
    }
  }

  private void recordFields(Object owner, Deque<Object> pending) {
    try {
      for (Field field : INSTANCE_FIELDS.get(owner.getClass())) {
        Object value = field.get(owner);
        if (!Modifier.isFinal(field.getModifiers())) {
          fieldValues.add(new FieldValue(owner, field, value));
        }
        if (value != null && !field.getType().isPrimitive()) {
          pending.add(value);
        }
      }
    } catch (IllegalAccessException e) {
      throw new IllegalStateException(e);
    }
  }

  void restoreValues() {
    try {
      for (FieldValue saved : fieldValues) {
        saved.field().set(saved.owner(), saved.value());
      }
    } catch (IllegalAccessException e) {
      throw new IllegalStateException(e);
    }
    for (ArrayValue saved : arrayValues) {
      System.arraycopy(saved.copy(), 0, saved.array(), 0, Array.getLength(saved.copy()));
    }
    segmentValues.forEach(saved -> saved.segment().copyFrom(MemorySegment.ofArray(saved.copy())));
  }
}
