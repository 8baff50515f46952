package dev.troupe.kotlin.generated

import com.google.protobuf.Message
import dev.troupe.cluster.codec.Codec
import dev.troupe.log.Saved
import dev.troupe.names.KeepAliveOptions
import dev.troupe.node.Node
import dev.troupe.process.Behavior
import dev.troupe.process.Context
import dev.troupe.topics.Durability
import java.nio.file.Path
import java.time.Duration
import java.util.Optional
import java.util.TreeSet
import java.util.concurrent.CompletableFuture
import java.util.concurrent.ConcurrentHashMap
import java.util.concurrent.LinkedBlockingQueue

/** One version of the generated classes, on a node of its own. One thread uses it. */
class Application(private val version: Version, private val loader: ClassLoader, roots: List<Record>, folder: Path) : AutoCloseable {
  /** Somewhere to keep a value under a key. */
  class Store(val write: (String, Any) -> Unit, val read: (String) -> Any)

  private val types = roots.map { classOf(it.name) }.toTypedArray()
  private val node = Node.builder().dataFolder(folder).unsafeSingleCopy().messages(*types).start().awaitReady(Duration.ofMinutes(1))
  private val tasks = LinkedBlockingQueue<(Context<Any>, Saved<Any>) -> Unit>()
  private val reminded = ConcurrentHashMap<Any?, CompletableFuture<Any>>()
  private val topics = node.durableTopics("topic", Any::class.java, Durability.DEFAULT)
  private val entities = node.keepSaved("entity", Any::class.java, "") { saved ->
    Behavior<Any> { self, message -> if (message == "run") tasks.remove()(self, saved) else reminder((message as List<*>)[0]).complete(message[1]) }
  }

  val codec: Codec = Codec().register(*types)

  val stores = mapOf(
    "register" to Store({ key, value -> register(key).set(value).join() }, { register(it).read().join().single() }),
    "saved" to Store(
      { key, value -> inEntity(key) { _, saved -> saved.save(value) } },
      { inEntity(it) { _, saved -> CompletableFuture.completedFuture(saved.get()) } },
    ),
    "topic" to Store({ key, value -> topics.get(key).publish(value).join() }, { topics.get(it).history(null, 1, null).join().messages().single().message() }),
    "set" to Store({ key, value -> set(key).add(value).join() }, { set(it).read().join().single() }),
    "reminder" to Store(
      { key, value -> inEntity(key) { self, saved -> saved.remindEvery(self, "again", Duration.ofSeconds(2), java.util.List.of(key, value)) } },
      { reminder(it).join() },
    ),
  )

  fun contains(key: String, element: Any): Boolean = set(key).contains(element).join()

  /** A [sample] in this version's classes. */
  fun make(type: Type, value: Any?): Any =
    when (type) {
      is Whole -> if (type.isWidened && version == Version.NEW) value!! else Math.toIntExact(value as Long)
      Wrapped, Text, Document -> value!!
      Letter -> classOf("Letter").enumConstants.single { "$it" == value }
      is Proto -> classOf("Proto$" + type.name).getMethod("parseFrom", ByteArray::class.java).invoke(null, (value as Message).toByteArray())
      SortedWords -> TreeSet(value as Set<*>)
      is BoxOf -> construct("Box", listOf(make(type.item, value)))
      is OptionalOf -> (value as Optional<*>).map { make(type.item, it) }
      is ListOf -> java.util.List.copyOf((value as List<*>).map { make(type.item, it) })
      is SetOf -> java.util.Set.copyOf((value as Set<*>).map { make(type.item, it) })
      is MapOf -> java.util.Map.copyOf((value as Map<*, *>).entries.associate { make(type.key, it.key) to make(type.item, it.value) })
      is Record -> construct(type.name, type.fieldsIn(version).map { make(it.type, (value as Map<*, *>)[it.name]) })
    }

  override fun close() = node.close()

  private fun reminder(key: Any?) = reminded.computeIfAbsent(key) { CompletableFuture() }

  private fun register(key: String) = node.state().register(key, Any::class.java)

  private fun set(key: String) = node.state().set(key, Any::class.java)

  private fun inEntity(id: String, task: (Context<Any>, Saved<Any>) -> CompletableFuture<Any>): Any {
    val begun = CompletableFuture<Result<CompletableFuture<Any>>>()
    tasks.add { self, saved -> begun.complete(runCatching { task(self, saved) }) }
    entities.get(id).send("run")
    return begun.thenCompose { it.getOrThrow() }.join()
  }

  private fun classOf(name: String): Class<*> = loader.loadClass("$version.$name")

  private fun construct(name: String, fields: List<Any>): Any =
    classOf(name).declaredConstructors.single { it.parameterCount == fields.size }
      .apply { isAccessible = true }
      .newInstance(*fields.toTypedArray())
}
