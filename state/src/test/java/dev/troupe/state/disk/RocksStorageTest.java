package dev.troupe.state.disk;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.troupe.suite.Cores;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Cores(2)
class RocksStorageTest {
  private static final byte[] FIRST = {0};
  private static final byte[] LAST = {(byte) 0xff};

  @TempDir Path folder;

  @Test
  void whatIsCommittedOutlivesClosing() {
    var storage = new RocksStorage(folder.resolve("state"));
    storage.open().commit(entries(3));
    var deletion = new TreeMap<byte[], byte @Nullable []>(Arrays::compareUnsigned);
    deletion.put(key(1), null);
    storage.open().commit(deletion);

    assertThat(keys(storage.open())).containsExactly("k0", "k2");
    storage.close();
    assertThatThrownBy(() -> storage.get(FIRST)).isInstanceOf(StorageException.class);
    assertThatThrownBy(storage::open).hasMessageContaining("closed");
  }

  @Test
  void aFlippedBitIsAnErrorAndNeverAShorterAnswer() throws IOException {
    var storage = new RocksStorage(folder.resolve("state"));
    storage.open().commit(entries(20_000));
    storage.open();
    try (var tables = Files.newDirectoryStream(folder.resolve("state"), "*.sst")) {
      Path table = tables.iterator().next();
      byte[] bytes = Files.readAllBytes(table);
      bytes[bytes.length / 3] ^= 1;
      Files.write(table, bytes);
    }

    assertThatThrownBy(() -> keys(storage.open()))
        .isInstanceOfSatisfying(
            StorageException.class, failure -> assertThat(failure.isDamaged()).isTrue());
    storage.setAside();
    assertThat(keys(storage.open())).isEmpty();
    assertThat(folder).isDirectoryContaining("glob:**/state.damaged-*");
    storage.close();
  }

  /** L10. The node went on with the empty store, and still vouched for it. */
  @Test
  void aStoreThatIsGoneWhenItIsOpenedAgainIsDamaged() throws IOException {
    var storage = new RocksStorage(folder.resolve("state"));
    storage.open().commit(entries(3));
    Files.move(folder.resolve("state"), folder.resolve("other disk"));

    assertThatThrownBy(storage::open)
        .isInstanceOfSatisfying(
            StorageException.class, failure -> assertThat(failure.isDamaged()).isTrue());
    storage.setAside();
    assertThat(keys(storage.open())).isEmpty();
    storage.close();
  }

  /** D28. A new store counts its commits from the beginning, so the former one seems ahead. */
  @Test
  void theStoreThatANewOneHasReplacedIsBehindIt() throws IOException {
    Path state = folder.resolve("state");
    commitAndClose(state, 300);
    Files.move(state, folder.resolve("backup"));
    commitAndClose(state, 3);
    assertThat(RocksStorage.isBehindItsMark(state)).isFalse();

    Files.move(state, folder.resolve("newer"));
    Files.move(folder.resolve("backup"), state);

    assertThat(RocksStorage.isBehindItsMark(state)).isTrue();
    commitAndClose(state, 1);
    commitAndClose(state, 1);
    assertThat(RocksStorage.isBehindItsMark(state)).isFalse();
  }

  /** D30. A power cut while the note is written can leave it empty. */
  @Test
  void soIsItIfTheNoteOfTheNewOnesIdentityIsTorn() throws IOException {
    Path state = folder.resolve("state");
    commitAndClose(state, 300);
    Files.move(state, folder.resolve("backup"));
    commitAndClose(state, 3);
    Files.writeString(folder.resolve("state.identity"), "");

    Files.move(state, folder.resolve("newer"));
    Files.move(folder.resolve("backup"), state);

    assertThat(RocksStorage.isBehindItsMark(state)).isTrue();
  }

  /** D30. The node went on with the other store, and still vouched for it. */
  @Test
  void anotherStoreThatIsFoundAtAReopeningIsDamagedHoweverFarItHasCome() throws IOException {
    Path state = folder.resolve("state");
    commitAndClose(folder.resolve("backup"), 300);
    var storage = RocksStorage.markedOutside(state);
    storage.open().commit(entries(3));
    Files.move(state, folder.resolve("newer"));
    Files.move(folder.resolve("backup"), state);

    assertThatThrownBy(storage::open)
        .isInstanceOfSatisfying(
            StorageException.class, failure -> assertThat(failure.isDamaged()).isTrue());
    storage.setAside();
    storage.open().commit(entries(3));
    assertThat(keys(storage.open())).hasSize(3);
    storage.close();
  }

  /** D40. An identity that could not be read was taken to match. */
  @Test
  void anotherStoreIsBehindEvenIfItsIdentityCannotBeRead() throws IOException {
    Path state = folder.resolve("state");
    commitAndClose(folder.resolve("backup"), 300);
    commitAndClose(state, 3);
    Files.move(state, folder.resolve("newer"));
    Files.move(folder.resolve("backup"), state);
    makeUnreadable(state.resolve("IDENTITY"));

    assertThat(RocksStorage.isBehindItsMark(state)).isTrue();
  }

  /** D40. RocksDB writes the file anew, and that was not compared. */
  @Test
  void andItIsDamagedAtAReopeningEvenIfItsIdentityIsMissing() throws IOException {
    Path state = folder.resolve("state");
    commitAndClose(folder.resolve("backup"), 300);
    var storage = RocksStorage.markedOutside(state);
    storage.open().commit(entries(3));
    Files.move(state, folder.resolve("newer"));
    Files.move(folder.resolve("backup"), state);
    Files.delete(state.resolve("IDENTITY"));

    assertThatThrownBy(storage::open)
        .isInstanceOfSatisfying(
            StorageException.class, failure -> assertThat(failure.isDamaged()).isTrue());
    storage.close();
  }

  @Test
  void control_theSameStoreIsNotDamagedByTheLossOfThatFile() throws IOException {
    var storage = RocksStorage.markedOutside(folder.resolve("state"));
    storage.open().commit(entries(3));
    Files.delete(folder.resolve("state/IDENTITY"));

    assertThat(keys(storage.open())).hasSize(3);
    storage.close();
    assertThat(RocksStorage.isBehindItsMark(folder.resolve("state"))).isFalse();
  }

  /** D40. A note that could not be read was taken for none, which every store matches. */
  @ParameterizedTest
  @ValueSource(strings = {"state.mark", "state.identity"})
  void aStoreIsBehindANoteThatCannotBeRead(String note) throws IOException {
    commitAndClose(folder.resolve("state"), 3);
    makeUnreadable(folder.resolve(note));

    assertThat(RocksStorage.isBehindItsMark(folder.resolve("state"))).isTrue();
  }

  /** A link to itself fails every access, also for root. */
  private static void makeUnreadable(Path file) throws IOException {
    Files.delete(file);
    Files.createSymbolicLink(file, file);
  }

  /** D42. A mount point cannot be renamed. Nor can this folder, as its name would get too long. */
  @Test
  void aStoreWhoseFolderCannotBeRenamedIsSetAsideWithinIt() throws IOException {
    Path state = folder.resolve("s".repeat(240));
    var storage = RocksStorage.markedOutside(state);
    storage.open().commit(entries(3));
    Files.createDirectory(state.resolve("lost+found"));

    storage.setAside();

    assertThat(keys(storage.open())).isEmpty();
    storage.close();
    assertThat(state.resolve("lost+found")).exists();
    try (var aside = Files.newDirectoryStream(state, "damaged-*")) {
      var former = new RocksStorage(aside.iterator().next());
      assertThat(keys(former.open())).hasSize(3);
      former.close();
    }
  }

  private static void commitAndClose(Path state, int count) {
    var storage = RocksStorage.markedOutside(state);
    storage.open().commit(entries(count));
    storage.close();
  }

  @Test
  void theMarkVouchesForWritesOnlyOnceTheyAreSynced(@TempDir Path own) {
    var bulk = RocksStorage.forBulk(own.resolve("logs"), (byte) 1);
    Table table = bulk.open();
    var changes = new TreeMap<byte[], byte @Nullable []>(Arrays::compareUnsigned);
    changes.put(new byte[] {1}, new byte[] {2});

    table.write(changes);
    assertThat(table.get(new byte[] {1})).containsExactly(2);
    assertThat(RocksStorage.progressOf(own.resolve("logs"))).isZero();

    table.sync();
    assertThat(RocksStorage.progressOf(own.resolve("logs"))).isPositive();
    bulk.close();
    assertThatThrownBy(table::sync).isInstanceOf(StorageException.class);
  }

  @Test
  void aFolderThatCannotBeMadeIsAFailureButNoDamage() throws IOException {
    Files.createFile(folder.resolve("state"));

    assertThatThrownBy(new RocksStorage(folder.resolve("state"))::open)
        .isInstanceOfSatisfying(
            StorageException.class, failure -> assertThat(failure.isDamaged()).isFalse());
  }

  private static SortedMap<byte[], byte @Nullable []> entries(int count) {
    var entries = new TreeMap<byte[], byte @Nullable []>(Arrays::compareUnsigned);
    IntStream.range(0, count).forEach(i -> entries.put(key(i), key(i)));
    return entries;
  }

  private static byte[] key(int number) {
    return ("k" + number).getBytes(UTF_8);
  }

  private static List<String> keys(Table table) {
    var keys = new ArrayList<String>();
    table.scan(FIRST, LAST, (key, _) -> keys.add(new String(key, UTF_8)));
    return keys;
  }
}
