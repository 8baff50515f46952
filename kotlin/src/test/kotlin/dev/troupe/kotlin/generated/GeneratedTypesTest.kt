package dev.troupe.kotlin.generated

import dev.troupe.cluster.codec.DecodeException
import dev.troupe.kotlin.generated.Version.NEW
import dev.troupe.kotlin.generated.Version.OLD
import dev.troupe.process.InvalidMessageException
import java.nio.file.Path
import kotlin.random.Random
import org.assertj.core.api.Assertions.assertThat
import org.junit.jupiter.api.Timeout
import org.junit.jupiter.api.io.TempDir
import org.junit.jupiter.params.ParameterizedTest
import org.junit.jupiter.params.provider.ValueSource

/**
 * Generates types in two versions, and values of them. The new version stores, the old one reads and
 * edits, and the new one reads again. Each value must read as the manual says or be refused, and no
 * edit may change what it did not touch. `TROUPE_TYPES_SEED` gives other types.
 */
@Timeout(600)
class GeneratedTypesTest {
  /** `value` is what the new version must read, or null if it must fail to. */
  private class Stored(val store: String, val key: String, val type: Record, var value: Any?)

  private val seed = System.getenv("TROUPE_TYPES_SEED")?.toLong() ?: 1
  private val random = Random(seed)
  private val stored = mutableListOf<Stored>()
  private var keys = 0
  private var edits = 0

  @ParameterizedTest
  @ValueSource(booleans = [false, true])
  fun eachValueIsReadRightlyOrRefused(inKotlin: Boolean, @TempDir folder: Path) {
    val protos = Protos(random, folder)
    val types = Types(random, inKotlin, protos)
    val roots = List(50) { types.root() }
    val loader = compile(types.records, protos, inKotlin, folder)
    fun <T> on(version: Version, work: Application.() -> T) = Application(version, loader, roots, folder.resolve("data")).use(work)

    val messages = on(NEW) {
      store(roots + roots, NEW)
      roots.filter { it.isAllowed() }.flatMap { type ->
        List(20) { type.sample(NEW, random) }.map { Triple(type, it, codec.encode(make(type, it))) }
      }
    }
    on(OLD) {
      for ((type, value, bytes) in messages) expect("message", type, type.readBy(OLD, value)) { codec.decode(bytes, Any::class.java) }
      stored.forEach { readAndEdit(it) }
      store(roots, OLD)
    }
    on(NEW) { stored.forEach { read(it, it.value) } }

    assertThat(edits).isGreaterThan(50)
  }

  private fun Application.store(types: List<Record>, version: Version) {
    val written = mutableMapOf<Stored, Any>()
    for (type in types) {
      for ((name, store) in stores) {
        val value = type.sample(version, random)
        val entry = Stored(name, "k${keys++}", type, if (version == NEW) value else type.readBy(NEW, value))
        unlessRefused(type) {
          store.write(entry.key, make(type, value))
          written[entry] = value
        }
      }
    }
    written.forEach { (entry, value) -> read(entry, value) }
    stored += written.keys
  }

  private fun unlessRefused(type: Record, write: () -> Unit) {
    try {
      write()
    } catch (refusal: RuntimeException) {
      if (type.isAllowed() || (refusal.cause ?: refusal) !is InvalidMessageException) fault("refused: $refusal, of $type")
    }
  }

  private fun Application.readAndEdit(entry: Stored) {
    val seen = entry.type.readBy(OLD, entry.value)
    read(entry, seen)
    if (seen == null || entry.store !in listOf("register", "saved")) return
    val before = (entry.value as Map<*, *>)["body"]
    val after = edited(entry.type.fields.last().type, before)
    val meant = mapOf("title" to "edited", "body" to after)
    runCatching { stores.getValue(entry.store).write(entry.key, make(entry.type, entry.type.readBy(OLD, meant))) }
      .onSuccess {
        entry.value = meant
        edits++
      }
      .onFailure { if (after == before || "another version" !in "$it") fault("edit refused: $it, of ${entry.type}") }
  }

  /** What the old version means a body to be once it has removed or added an item, in the new one's terms. */
  private fun edited(type: Type, body: Any?): Any? {
    fun fresh(item: Type) = listOfNotNull(item.readBy(NEW, item.sample(OLD, random)))
    return when {
      !type.isAllowed() -> body
      type is ListOf -> if (random.nextBoolean()) (body as List<*>).drop(1) else fresh(type.item) + body as List<*>
      type is SetOf -> body as Set<*> + fresh(type.item).filter { type.item.readBy(OLD, it) !in type.readBy(OLD, body) as Set<*> }
      else -> body
    }
  }

  private fun Application.read(entry: Stored, right: Any?) {
    val read = { stores.getValue(entry.store).read(entry.key) }
    // An unreadable state stops its entity, and an unreadable reminder waits, so neither has a caller to tell.
    if (right != null || entry.store in listOf("register", "set")) {
      expect(entry.store, entry.type, right, read)
    } else if (entry.store == "topic") {
      runCatching(read).onSuccess { fault("topic: read $it in place of an error, of ${entry.type}") }
    }
    if (right != null && entry.store == "set" && !contains(entry.key, make(entry.type, right))) fault("set: lacks $right, of ${entry.type}")
  }

  private fun Application.expect(where: String, type: Record, right: Any?, read: () -> Any) {
    val result = runCatching(read)
    val isRight =
      if (right == null) generateSequence(result.exceptionOrNull()) { it.cause }.any { it is DecodeException }
      else result.getOrNull() == make(type, right)
    if (!isRight) fault("$where: read $result in place of ${right ?: "an error"}, of $type")
  }

  private fun fault(what: String): Nothing = throw AssertionError("Seed $seed, $what")
}
