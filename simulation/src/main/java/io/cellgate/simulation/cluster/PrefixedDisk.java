package io.cellgate.simulation.cluster;

import io.cellgate.replication.disk.Disk;
import io.cellgate.replication.disk.DiskFile;
import java.io.IOException;
import java.util.List;

/** The files of {@code disk} whose names start with {@code prefix}, as a directory of their own. */
record PrefixedDisk(Disk disk, String prefix) implements Disk {
  @Override
  public List<String> listFiles() throws IOException {
    return disk.listFiles().stream()
        .filter(name -> name.startsWith(prefix))
        .map(name -> name.substring(prefix.length()))
        .toList();
  }

  @Override
  public DiskFile openFile(String name) throws IOException {
    return disk.openFile(prefix + name);
  }

  @Override
  public void deleteFile(String name) throws IOException {
    disk.deleteFile(prefix + name);
  }

  @Override
  public void syncDirectory() throws IOException {
    disk.syncDirectory();
  }
}
