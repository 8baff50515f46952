package dev.troupe.kotlin.generated

import com.google.protobuf.Struct
import com.google.protobuf.Value
import java.util.Optional
import kotlin.random.Random

enum class Version { OLD, NEW }

/** A type, as both versions of an application have it. */
sealed interface Type

data class Whole(val isWidened: Boolean) : Type

data object Text : Type

/** An enum that gains the constant `C`. */
data object Letter : Type

data object Document : Type

/** A generated protobuf message. Either version keeps all of the other's. */
data class Proto(val name: String, val file: Protos) : Type

data object SortedWords : Type

/** A `Long` that becomes a value class. */
data object Wrapped : Type

/** A generic record. */
data class BoxOf(val item: Type) : Type

data class OptionalOf(val item: Type) : Type

data class ListOf(val item: Type) : Type

data class SetOf(val item: Type) : Type

data class MapOf(val key: Type, val item: Type) : Type

enum class Style { PLAIN, JVM_RECORD, SECOND_CONSTRUCTOR }

data class Field(val name: String, val type: Type, val isNew: Boolean = false, val argument: Long? = null)

data class Record(val name: String, val fields: List<Field>, val style: Style = Style.PLAIN) : Type {
  fun fieldsIn(version: Version) = fields.filter { version == Version.NEW || !it.isNew }
}

/** Makes types from a seed. */
class Types(private val random: Random, private val inKotlin: Boolean, private val protos: Protos) {
  val records = mutableListOf<Record>()

  /** One with the fields `title` and `body`. */
  fun root() = declare(listOf(Field("title", Text), Field("body", body())))

  private fun body() =
    when (random.nextInt(6)) {
      0, 1 -> items()
      2 -> proto()
      else -> any(3)
    }

  private fun proto() = Proto(protos.names.random(random), protos)

  private fun items() = if (random.nextBoolean()) ListOf(record(0)) else SetOf(record(0))

  private fun any(depth: Int): Type =
    when (if (depth == 0) 0 else random.nextInt(9)) {
      0 -> listOf(Whole(false), Whole(true), Text, Letter).random(random)
      1 -> BoxOf(any(depth - 1))
      2 -> OptionalOf(any(depth - 1))
      3 -> ListOf(any(depth - 1))
      4 -> SetOf(any(depth - 1))
      5 -> MapOf(any(depth - 1), any(depth - 1))
      6 -> listOf(Document, proto(), ListOf(SortedWords)).random(random)
      else -> record(depth - 1)
    }

  private fun record(depth: Int): Record {
    val style = if (inKotlin) Style.entries.random(random) else Style.PLAIN
    val fields = mutableListOf(Field("id", Whole(false)))
    if (depth > 0) fields += Field("part", if (inKotlin && style == Style.PLAIN && random.nextBoolean()) Wrapped else any(depth))
    fields +=
      if (inKotlin && style != Style.SECOND_CONSTRUCTOR && random.nextBoolean()) Field("added", Whole(false), true, 7)
      else Field("added", listOf(Whole(false), Text, ListOf(Letter)).random(random), true)
    return declare(fields, style)
  }

  private fun declare(fields: List<Field>, style: Style = Style.PLAIN) = Record("R${records.size}", fields, style).also(records::add)
}

/** A value without classes, in which a record is a map. There are few of each type, so that twins are common. */
fun Type.sample(version: Version, random: Random): Any {
  fun some(type: Type) = List(random.nextInt(4)) { type.sample(version, random) }
  val isNovel = version == Version.NEW && random.nextInt(6) == 0
  return when (this) {
    is Whole -> if (isWidened && isNovel) 5_000_000_000 else random.nextLong(2)
    Wrapped -> random.nextLong(2)
    Text -> listOf("", "a").random(random)
    Letter -> if (isNovel) "C" else listOf("A", "B").random(random)
    Document -> (1..random.nextInt(50)).fold(Struct.getDefaultInstance()) { inner, _ ->
      Struct.newBuilder().putFields("in", Value.newBuilder().setStructValue(inner).build()).build()
    }
    is Proto -> file.sample(name, version, random)
    SortedWords -> some(Text).toSet()
    is BoxOf -> item.sample(version, random)
    is OptionalOf -> Optional.ofNullable(some(item).firstOrNull())
    is ListOf -> some(item)
    is SetOf -> some(item).toSet()
    is MapOf -> some(key).associateWith { item.sample(version, random) }
    is Record -> fieldsIn(version).associate { it.name to it.type.sample(version, random) }
  }
}

/** What the manual has one version read of the other's value, or null if that is unreadable. */
fun Type.readBy(reader: Version, value: Any?): Any? {
  return when (this) {
    is Whole -> value.takeIf { it as Long <= Int.MAX_VALUE }
    Letter -> value.takeIf { it != "C" }
    Wrapped -> null
    Text, Document, is Proto, SortedWords -> value
    is BoxOf -> item.readBy(reader, value)
    is OptionalOf -> if ((value as Optional<*>).isEmpty) value else Optional.of(item.readBy(reader, value.get()) ?: return null)
    is ListOf -> (value as List<*>).map { item.readBy(reader, it) ?: return null }
    is SetOf -> (value as Set<*>).map { item.readBy(reader, it) ?: return null }.toSet()
    is MapOf -> (value as Map<*, *>).entries
      .associate { (key.readBy(reader, it.key) ?: return null) to (item.readBy(reader, it.value) ?: return null) }
      .takeIf { it.size == value.size }
    is Record -> fieldsIn(reader).associate {
      it.name to if (it.isNew) it.default() else it.type.readBy(reader, (value as Map<*, *>)[it.name]) ?: return null
    }
  }
}

private fun Field.default(): Any = argument ?: if (type is Whole) 0L else if (type == Text) "" else emptyList<Any>()

/** Whether the manual allows all its values, so that no write of one may be refused. */
fun Type.isAllowed() = SortedWords !in parts()

private fun Type.parts(): List<Type> =
  listOf(this) + when (this) {
    is Whole, Wrapped, Text, Letter, Document, is Proto, SortedWords -> emptyList()
    is BoxOf -> item.parts()
    is OptionalOf -> item.parts()
    is ListOf -> item.parts()
    is SetOf -> item.parts()
    is MapOf -> key.parts() + item.parts()
    is Record -> fields.flatMap { it.type.parts() }
  }
