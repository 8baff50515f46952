package dev.troupe.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;
import static java.util.Objects.requireNonNullElse;

import dev.troupe.cluster.codec.Codec;
import dev.troupe.cluster.host.FileDisk;
import dev.troupe.cluster.host.MarksFile;
import dev.troupe.cluster.membership.FolderPulse;
import dev.troupe.cluster.protocol.Disk;
import dev.troupe.cluster.protocol.Marks;
import dev.troupe.process.NodeId;
import dev.troupe.state.service.StateService;
import dev.troupe.state.upgrade.Encoding;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.security.SecureRandom;
import java.util.Comparator;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A node's folder, which is locked while the node runs and serves no node of another name. */
final class DataFolder implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Node.class);
  private static final String OWNER = "owner";
  private static final String FOUNDERS = "founders";
  private static final String RESTORED = "restored";
  private static final String LACKS_STORE = "lacks its store";
  private static final String ID = "id";
  private static final String STOPPED = "stopped";
  private static final String VOUCHED = "vouched";
  private static final String TIME = "time";
  private static final String STORE = "state";
  private static final String LOCK = "lock";

  /** Asking the system would not do: closing a second channel drops this process's lock. */
  private static final Set<Path> HELD_HERE = ConcurrentHashMap.newKeySet();

  final Upgrade upgrade;
  final Disk disk;
  private final Path path;
  private final boolean temporary;
  private final FileChannel lock;
  private String identity = "";
  private volatile @Nullable NodeId member;
  private volatile BooleanSupplier vouches = () -> false;

  private DataFolder(Path folder, boolean temporary) throws IOException {
    this.temporary = temporary;
    disk = new FileDisk(folder);
    path = folder.toRealPath();
    upgrade = new Upgrade(disk, store());
    Privacy.closeToOthers(path);
    if (!HELD_HERE.add(path)) {
      throw inUse();
    }
    try {
      lock = lock();
    } catch (IOException failure) {
      HELD_HERE.remove(path);
      throw failure;
    }
  }

  static DataFolder open(Path folder) throws IOException {
    return new DataFolder(folder, false);
  }

  /** One that is deleted when it is closed. */
  static DataFolder temporary() throws IOException {
    return new DataFolder(Files.createTempDirectory("troupe-"), true);
  }

  /** The system's own exceptions often have no more than a path for a message. */
  static String explain(IOException failure) {
    return failure instanceof FileSystemException ? failure.toString() : "" + failure.getMessage();
  }

  static boolean isClaimed(Path folder) {
    return Files.exists(folder.resolve(OWNER));
  }

  /** Refuses a folder that another owner has claimed, or that this version would misread. */
  void claim(String owner, Codec codec, Optional<Encoding> writtenBy) throws IOException {
    Optional<String> earlier = owner();
    if (earlier.isEmpty()) {
      upgrade.mark();
      write(OWNER, owner);
    } else if (!earlier.get().equals(owner)) {
      throw new IOException(
          ("the data folder %s belongs to %s, not to %s; correct the settings, or use an empty"
                  + " folder. Only if it is from the backup that you are restoring, run 'bin/troupe restore'")
              .formatted(path, earlier.get(), owner));
    }
    upgrade.prepare(codec, writtenBy);
    if (!temporary) {
      Ballast.adjust(path, path.toFile().getUsableSpace());
    }
    identity = readIdentity();
    if (isRestored()
        && (StateService.progressOf(store()) == 0 || StateService.wasRolledBack(store()))) {
      write(RESTORED, LACKS_STORE); // The next start would find the store that this one makes.
    }
    if (Files.notExists(store()) || StateService.wasRolledBack(store())) {
      disownLastStart();
    }
  }

  /** Who has claimed it. */
  Optional<String> owner() throws IOException {
    return read(OWNER);
  }

  /** Lets another owner claim it, with all that it holds. */
  void passTo(String owner) throws IOException {
    FolderPulse.forgetOthers(new FileDisk(path.resolve("membership")));
    write(RESTORED, "");
    write(OWNER, owner);
  }

  /** Whether it was passed on, and no start has been a member since. */
  boolean isRestored() {
    return Files.exists(path.resolve(RESTORED));
  }

  /** Whether it is restored, and came with the store of shared state that belongs to it. */
  boolean isRestoredWithStore() {
    return readEvidence(RESTORED).filter(String::isEmpty).isPresent();
  }

  /** What the last start on it has left in this machine's memory. None is about a backup. */
  Marks marks(String name) {
    Marks marks = MarksFile.keptFor(path, name);
    if (isRestored()) {
      IntStream.range(0, Marks.COUNT).forEach(index -> marks.set(index, 0));
    }
    return marks;
  }

  /** The folder of shared state. */
  Path store() {
    return path.resolve(STORE);
  }

  /**
   * What tells a claimed folder from all others, and from a copy of its files. Only a copy of the
   * whole disk has the same.
   */
  String identity() {
    return identity;
  }

  /** What tells it from a copy of the whole disk on this machine, until the next reboot. */
  String device() throws IOException {
    return String.valueOf(requireNonNullElse(lockAttributes().fileKey(), path));
  }

  /** With another store, the rest must not pass for the folder of the last start. */
  private void disownLastStart() throws IOException {
    Files.deleteIfExists(path.resolve(STOPPED));
    Path membership = path.resolve("membership");
    if (Files.isDirectory(membership)) {
      LOG.warn(
          "The store in {} is not as its last start left it, so this counts as another disk", path);
      new FolderPulse(new SecureRandom().nextLong(), 0).writeTo(new FileDisk(membership));
    }
  }

  /**
   * Whether the last orderly stop, if there was one, was in doubt about its disk or has left
   * another store. A restart must not end that doubt. Ask before the store is opened.
   */
  boolean wasLeftInDoubt() {
    return stopped()
        .filter(last -> !readEvidence(VOUCHED).equals(Optional.of(voucher(last))))
        .isPresent();
  }

  /** On closing, notes whether the member vouches for its disk. */
  void noteAtStop(BooleanSupplier vouchesForDisk) {
    vouches = vouchesForDisk;
  }

  /** Whether this start has been a member, and is in no doubt about its disk. */
  boolean isVouchedFor() {
    return vouches.getAsBoolean();
  }

  private String voucher(long incarnation) {
    return incarnation + " " + StateService.progressOf(store());
  }

  /** The incarnation that last stopped here in an orderly way. */
  Optional<Long> stopped() {
    return readEvidence(STOPPED).map(Long::parseLong);
  }

  /** On closing, notes that this member has stopped, so that the folder may move to any machine. */
  void noteStopOf(NodeId admitted) {
    member = admitted;
  }

  /**
   * Allows the node to found a cluster of so many nodes. The mark lives on the disk, so a node that
   * loses its disk also loses the right to found a second cluster.
   */
  void markFounders(int count) throws IOException {
    write(FOUNDERS, Integer.toString(count));
  }

  Optional<Integer> founders() throws IOException {
    return read(FOUNDERS).map(Integer::parseInt);
  }

  /** The node is a member, so it is neither about to found a cluster nor being restored. */
  void forgetBeginnings() throws IOException {
    Files.deleteIfExists(path.resolve(RESTORED));
    Files.deleteIfExists(path.resolve(FOUNDERS));
  }

  /** The last time that was noted, or else 0. See {@link NotedTime}. */
  long notedTime() {
    return readEvidence(TIME).map(Long::parseLong).orElse(0L);
  }

  void noteTime(long micros) throws IOException {
    write(TIME, Long.toString(micros));
  }

  Path resolve(String part) {
    return path.resolve(part);
  }

  @Override
  public void close() throws IOException {
    try (lock;
        upgrade) {
      NodeId stopping = member;
      if (stopping != null && !temporary) {
        if (isVouchedFor()) {
          write(VOUCHED, voucher(stopping.incarnation()));
        }
        write(STOPPED, Long.toString(stopping.incarnation()));
      }
    } finally {
      HELD_HERE.remove(path);
    }
    if (temporary) {
      try (var files = Files.walk(path)) {
        for (Path file : files.sorted(Comparator.reverseOrder()).toList()) {
          Files.delete(file);
        }
      }
    }
  }

  private String readIdentity() throws IOException {
    if (readEvidence(ID).isEmpty()) {
      write(ID, UUID.randomUUID().toString());
    }
    boolean hasInodes = path.getFileSystem().supportedFileAttributeViews().contains("unix");
    Object inode = hasInodes ? Files.getAttribute(path.resolve(LOCK), "unix:ino") : path;
    return read(ID).orElseThrow() + " " + inode + " " + lockAttributes().creationTime();
  }

  private BasicFileAttributes lockAttributes() throws IOException {
    return Files.readAttributes(path.resolve(LOCK), BasicFileAttributes.class);
  }

  /** Without such a file the node can prove less of its last start, which costs at most a wait. */
  private Optional<String> readEvidence(String name) {
    try {
      return read(name);
    } catch (IOException failure) {
      LOG.warn("Going on without the file '{}': {}", name, explain(failure));
      return Optional.empty();
    }
  }

  private Optional<String> read(String name) throws IOException {
    return disk.read(name).map(bytes -> new String(bytes, UTF_8));
  }

  private void write(String name, String text) throws IOException {
    disk.write(name, text.getBytes(UTF_8));
  }

  private FileChannel lock() throws IOException {
    var channel = FileChannel.open(path.resolve(LOCK), CREATE, WRITE);
    try {
      if (channel.tryLock() == null) {
        throw inUse();
      }
      return channel;
    } catch (IOException failure) {
      channel.close();
      throw failure;
    }
  }

  private IOException inUse() {
    return new IOException(
        "the data folder " + path + " is locked by another node; stop it, or use another folder");
  }
}
