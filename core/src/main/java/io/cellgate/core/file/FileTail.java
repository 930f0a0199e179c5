package io.cellgate.core.file;

import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.codec.ByteWriter;
import java.util.Objects;

/** The bytes of {@code file} from {@code offset} on, which may be none. */
public record FileTail(FileInfo file, long offset) {
  public FileTail {
    Objects.checkFromToIndex(offset, file.sizeBytes(), file.sizeBytes());
  }

  public long getByteCount() {
    return file.sizeBytes() - offset;
  }

  public FileTail skipBytes(long byteCount) {
    return new FileTail(file, offset + byteCount);
  }

  public void writeTo(ByteWriter writer) {
    file.writeTo(writer);
    writer.writeVarLong(offset);
  }

  public static FileTail readFrom(ByteReader reader) {
    return new FileTail(FileInfo.readFrom(reader), reader.readVarLong());
  }
}
