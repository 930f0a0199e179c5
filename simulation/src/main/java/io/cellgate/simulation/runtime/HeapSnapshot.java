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
import java.util.Objects;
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

  /** {@code slot} is a field of {@code object}, or an index if that is an array. */
  record Change(Object object, Object slot, String description) {}

  /** {@code path} is the last field of a production class on the way to {@code object}. */
  private record Reference(Object object, @Nullable Field path) {}

  private record FieldValue(Reference owner, Field field, @Nullable Object value) {}

  private record ArrayValue(Reference array, Object copy) {}

  private record SegmentValue(MemorySegment segment, byte[] copy) {}

  private final List<FieldValue> fieldValues = new ArrayList<>();
  private final List<ArrayValue> arrayValues = new ArrayList<>();
  private final List<SegmentValue> segmentValues = new ArrayList<>();

  /**
   * Records what {@code roots} reach without passing an object for which {@code isShared} holds, or
   * a field for which {@code isSkipped} does.
   */
  HeapSnapshot(List<?> roots, Predicate<Object> isShared, Predicate<Field> isSkipped) {
    Set<Object> visited = Collections.newSetFromMap(new IdentityHashMap<>());
    Deque<Reference> pending = new ArrayDeque<>();
    roots.forEach(root -> pending.add(new Reference(root, null)));
    while (!pending.isEmpty()) {
      Reference next = pending.removeLast();
      if (visited.add(next.object()) && !isShared.test(next.object())) {
        if (next.object().getClass().isArray()) {
          recordArray(next, pending);
        } else if (next.object() instanceof MemorySegment segment) {
          segmentValues.add(new SegmentValue(segment, segment.toArray(ValueLayout.JAVA_BYTE)));
        } else {
          recordFields(next, isSkipped, pending);
        }
      }
    }
  }

  private void recordArray(Reference array, Deque<Reference> pending) {
    int length = Array.getLength(array.object());
    Object copy = Array.newInstance(array.object().getClass().getComponentType(), length);
    System.arraycopy(array.object(), 0, copy, 0, length);
    arrayValues.add(new ArrayValue(array, copy));
    if (copy instanceof Object[] elements) {
      for (Object element : elements) {
        if (element != null) {
          pending.add(new Reference(element, array.path()));
        }
      }
    }
  }

  private void recordFields(Reference owner, Predicate<Field> isSkipped, Deque<Reference> pending) {
    for (Field field : INSTANCE_FIELDS.get(owner.object().getClass())) {
      if (isSkipped.test(field)) {
        continue;
      }
      Object value = readField(owner.object(), field);
      if (!Modifier.isFinal(field.getModifiers())) {
        fieldValues.add(new FieldValue(owner, field, value));
      }
      if (value != null && !field.getType().isPrimitive()) {
        pending.add(new Reference(value, extendPath(owner.path(), field)));
      }
    }
  }

  private static @Nullable Field extendPath(@Nullable Field path, Field field) {
    return field.getDeclaringClass().getName().startsWith("io.cellgate.") ? field : path;
  }

  private static @Nullable Object readField(Object owner, Field field) {
    try {
      return field.get(owner);
    } catch (IllegalAccessException e) {
      throw new IllegalStateException(e);
    }
  }

  /** Returns the fields and array elements that no longer have their recorded values. */
  List<Change> listChanges() {
    List<Change> changes = new ArrayList<>();
    for (FieldValue saved : fieldValues) {
      Object owner = saved.owner().object();
      if (differ(saved.value(), readField(owner, saved.field()), saved.field().getType())) {
        Field path = extendPath(saved.owner().path(), saved.field());
        changes.add(new Change(owner, saved.field(), String.valueOf(path)));
      }
    }
    for (ArrayValue saved : arrayValues) {
      Object array = saved.array().object();
      Class<?> type = array.getClass().getComponentType();
      if (type.isPrimitive() && Objects.deepEquals(array, saved.copy())) {
        continue;
      }
      for (int index = 0; index < Array.getLength(array); index++) {
        if (differ(Array.get(saved.copy(), index), Array.get(array, index), type)) {
          changes.add(new Change(array, index, "an element of " + saved.array().path()));
        }
      }
    }
    return changes;
  }

  @SuppressWarnings("ReferenceEquality") // An equal object is another value of a reference.
  private static boolean differ(@Nullable Object first, @Nullable Object second, Class<?> type) {
    return type.isPrimitive() ? !Objects.equals(first, second) : first != second;
  }

  void restoreValues() {
    try {
      for (FieldValue saved : fieldValues) {
        saved.field().set(saved.owner().object(), saved.value());
      }
    } catch (IllegalAccessException e) {
      throw new IllegalStateException(e);
    }
    for (ArrayValue saved : arrayValues) {
      System.arraycopy(saved.copy(), 0, saved.array().object(), 0, Array.getLength(saved.copy()));
    }
    segmentValues.forEach(saved -> saved.segment().copyFrom(MemorySegment.ofArray(saved.copy())));
  }
}
