package io.cellgate.simulation.scenario;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.platform.commons.support.ReflectionSupport.findMethod;
import static org.junit.platform.commons.support.ReflectionSupport.invokeMethod;

import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.codec.ByteWriter;
import java.io.IOException;
import java.io.InputStream;
import java.lang.reflect.Method;
import java.util.HexFormat;
import java.util.List;

/**
 * A message, log record, shard program or catalog object as a release encoded it.
 *
 * @param decoder the static {@code readFrom} method, which need not be public
 * @param typeName the simple name of the decoded value's class
 */
record ReleasedForm(Method decoder, String typeName, byte[] bytes) {
  static List<ReleasedForm> listVersion8Forms() throws IOException {
    try (InputStream input = ReleasedForm.class.getResourceAsStream("/version-8-forms.txt")) {
      return new String(input.readAllBytes(), UTF_8)
          .lines()
          .filter(line -> !line.startsWith("#"))
          .map(ReleasedForm::parseLine)
          .toList();
    }
  }

  private static ReleasedForm parseLine(String line) {
    String[] fields = line.split(" ", -1);
    try {
      Method decoder =
          Class.forName("io.cellgate." + fields[0]).getDeclaredMethod("readFrom", ByteReader.class);
      return new ReleasedForm(decoder, fields[1], HexFormat.of().parseHex(fields[2]));
    } catch (ReflectiveOperationException e) {
      throw new IllegalArgumentException(fields[0] + " has no method readFrom(ByteReader)", e);
    }
  }

  Object decodeValue(ByteReader reader) {
    return invokeMethod(decoder, null, reader);
  }

  /** Returns the bytes that this build writes for {@code value}, a result of the decoder. */
  byte[] encodeValue(Object value) {
    ByteWriter writer = new ByteWriter();
    if (typeName.endsWith("Program")) {
      // The first byte selects the decoder, which does not read it.
      byte[] program =
          (byte[]) invokeMethod(findMethod(value.getClass(), "encode").orElseThrow(), value);
      writer.writeRaw(program, 1, program.length - 1);
    } else {
      invokeMethod(
          findMethod(value.getClass(), "writeTo", ByteWriter.class).orElseThrow(), value, writer);
    }
    return writer.toByteArray();
  }

  @Override
  public String toString() {
    return "%s %s of %d bytes"
        .formatted(decoder.getDeclaringClass().getSimpleName(), typeName, bytes.length);
  }
}
