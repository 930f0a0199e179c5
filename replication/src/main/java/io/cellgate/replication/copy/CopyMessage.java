package io.cellgate.replication.copy;

import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.codec.ByteWriter;
import io.cellgate.core.file.FileInfo;
import io.cellgate.core.file.FileTail;
import io.cellgate.core.topology.ReplicaSpec;
import io.cellgate.replication.EntryId;
import io.cellgate.transport.MalformedMessageException;
import io.cellgate.transport.Message;
import java.util.List;
import java.util.zip.CRC32C;

/**
 * The messages of {@code Service.SNAPSHOT}. A channel starts with an {@link Offer} from a primary,
 * or with {@link OpenFiles} from a replica that copies. Either end refuses by closing it.
 */
sealed interface CopyMessage extends Message {
  /** The wire tags. */
  enum Type {
    OFFER,
    PROPOSAL,
    VERDICT,
    OPEN_FILES,
    MANIFEST,
    READ_FILES,
    CREDIT,
    CHUNK,
    VERIFY_FILE
  }

  static CopyMessage decode(ByteReader message) {
    return MalformedMessageException.decodeMessage(message, CopyMessage::readFrom);
  }

  private static CopyMessage readFrom(ByteReader reader) {
    return switch (reader.readEnum(Type.values())) {
      case OFFER ->
          new Offer(
              reader.readVarLong(),
              reader.readVarLong(),
              reader.readInt(),
              reader.readList(ReplicaSpec::readFrom));
      case PROPOSAL -> new Proposal(EntryId.readFrom(reader));
      case VERDICT -> new Verdict(EntryId.readFrom(reader), reader.readBoolean());
      case OPEN_FILES ->
          new OpenFiles(new FileSetId(reader.readEnum(FileSetId.Kind.values()), reader.readLong()));
      case MANIFEST -> new Manifest(reader.readBytes(), reader.readList(FileInfo::readFrom));
      case READ_FILES -> new ReadFiles(reader.readList(FileTail::readFrom));
      case CREDIT -> new Credit(reader.readVarLong(), reader.readBoolean());
      case CHUNK -> new Chunk(reader.readInt(), reader.readBytes());
      case VERIFY_FILE -> new VerifyFile(FileInfo.readFrom(reader));
    };
  }

  /**
   * Tells a follower that the log of the primary of {@code term} cannot bring it up to date.
   *
   * @param minIndex the primary has only the entries after this index
   * @param slack the shard's running, verified voters beyond a majority; negative if it cannot
   *     commit
   * @param sources the replicas that have the state, with the primary last
   */
  record Offer(long term, long minIndex, int slack, List<ReplicaSpec> sources)
      implements CopyMessage {
    @Override
    public void writeTo(ByteWriter writer) {
      writer.writeEnum(Type.OFFER).writeVarLong(term).writeVarLong(minIndex).writeInt(slack);
      writer.writeList(sources, ReplicaSpec::writeTo);
    }
  }

  /** Asks the primary whether it can continue from a state that ends at {@code last}. */
  record Proposal(EntryId last) implements CopyMessage {
    @Override
    public void writeTo(ByteWriter writer) {
      last.writeTo(writer.writeEnum(Type.PROPOSAL));
    }
  }

  /** Answers a {@link Proposal}. An approved entry is committed, and in the primary's log. */
  record Verdict(EntryId last, boolean approved) implements CopyMessage {
    @Override
    public void writeTo(ByteWriter writer) {
      last.writeTo(writer.writeEnum(Type.VERDICT));
      writer.writeBoolean(approved);
    }
  }

  /** Asks for a {@link Manifest}. Its files stay readable until the channel closes. */
  record OpenFiles(FileSetId id) implements CopyMessage {
    @Override
    public void writeTo(ByteWriter writer) {
      writer.writeEnum(Type.OPEN_FILES).writeEnum(id.kind()).writeLong(id.number());
    }
  }

  /** See {@link FileExport}. */
  record Manifest(byte[] description, List<FileInfo> files) implements CopyMessage {
    @Override
    public void writeTo(ByteWriter writer) {
      writer.writeEnum(Type.MANIFEST).writeBytes(description).writeList(files, FileInfo::writeTo);
    }

    @Override
    public String toString() {
      return "Manifest" + files;
    }
  }

  /** Asks for the bytes of {@code tails}, as chunks in this order. */
  record ReadFiles(List<FileTail> tails) implements CopyMessage {
    @Override
    public void writeTo(ByteWriter writer) {
      writer.writeEnum(Type.READ_FILES).writeList(tails, FileTail::writeTo);
    }
  }

  /** Permits {@code byteCount} more bytes. If {@code urgent}, commits wait for them. */
  record Credit(long byteCount, boolean urgent) implements CopyMessage {
    @Override
    public void writeTo(ByteWriter writer) {
      writer.writeEnum(Type.CREDIT).writeVarLong(byteCount).writeBoolean(urgent);
    }
  }

  /** The next bytes of one file. */
  record Chunk(int checksum, byte[] bytes) implements CopyMessage {
    static Chunk create(byte[] bytes) {
      CRC32C checksum = new CRC32C();
      checksum.update(bytes);
      return new Chunk((int) checksum.getValue(), bytes);
    }

    boolean isIntact() {
      return create(bytes).checksum == checksum;
    }

    @Override
    public void writeTo(ByteWriter writer) {
      writer.writeEnum(Type.CHUNK).writeInt(checksum).writeBytes(bytes);
    }

    @Override
    public String toString() {
      return "Chunk[" + bytes.length + " bytes]";
    }
  }

  /** Reports that {@code file} failed its verification, so that the source checks its own. */
  record VerifyFile(FileInfo file) implements CopyMessage {
    @Override
    public void writeTo(ByteWriter writer) {
      file.writeTo(writer.writeEnum(Type.VERIFY_FILE));
    }
  }
}
