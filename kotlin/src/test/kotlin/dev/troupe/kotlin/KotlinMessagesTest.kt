package dev.troupe.kotlin

import dev.troupe.cluster.codec.Codec
import dev.troupe.process.Bytes
import dev.troupe.process.TypeName
import dev.troupe.process.message.Messages
import org.assertj.core.api.Assertions.assertThat
import org.assertj.core.api.Assertions.assertThatThrownBy
import org.junit.jupiter.api.Test

@JvmInline value class UserId(val text: String)

enum class Mood { CALM, LOUD }

sealed class Note {
  abstract val to: String
}

data class Letter(override val to: String, private val from: String, internal val mood: Mood) : Note() {
  companion object
}

data object Silence : Note() {
  const val LIMIT = 3
  override val to get() = "nobody"
}

data class Signed(val by: UserId, val others: List<UserId> = emptyList(), val both: Pair<String, Long>? = null)

@TypeName("test.Options")
data class OldOptions(val name: String)

@TypeName("test.Options")
data class Options(
  val retries: Int = 5,
  val name: String,
  val nick: String? = null,
  val title: String = "Dr",
  val on: Boolean = true,
  val share: Double = 0.5,
  val part: Float = 0.5f,
  val mark: Char = 'x',
  val most: Long? = 9,
  val mood: Mood? = Mood.CALM,
  val key: Bytes = Bytes.copyOf(ByteArray(1)),
  val tags: List<String> = listOf("new"),
)

/** Kotlin needs a second mask for its last default. */
data class Wide(
  val f1: Int = 1, val f2: Int = 2, val f3: Int = 3, val f4: Int = 4,
  val f5: Int = 5, val f6: Int = 6, val f7: Int = 7, val f8: Int = 8,
  val f9: Int = 9, val f10: Int = 10, val f11: Int = 11, val f12: Int = 12,
  val f13: Int = 13, val f14: Int = 14, val f15: Int = 15, val f16: Int = 16,
  val f17: Int = 17, val f18: Int = 18, val f19: Int = 19, val f20: Int = 20,
  val f21: Int = 21, val f22: Int = 22, val f23: Int = 23, val f24: Int = 24,
  val f25: Int = 25, val f26: Int = 26, val f27: Int = 27, val f28: Int = 28,
  val f29: Int = 29, val f30: Int = 30, val f31: Int = 31, val f32: Int = 32,
  val f33: Int = 33,
)

@TypeName("dev.troupe.kotlin.Wide")
data class Narrow(val f32: Int)

data class WithVar(var count: Int)

data class WithBody(val text: String) {
  val length by lazy { text.length }
}

abstract class Counted(var uses: Int = 0)

data class Heir(val text: String) : Counted()

object Registry {
  val names = mutableListOf<String>()
}

class Ordinary(val text: String)

class KotlinMessagesTest {
  private val codec = Codec().register(Note::class.java, Signed::class.java, Options::class.java, Wide::class.java)
  private val older = Codec().register(OldOptions::class.java, Narrow::class.java)
  private val zeros = Options(0, "", "", "", false, 0.0, 0f, '\u0000', 0, null, Bytes.EMPTY, emptyList())

  @Test
  fun dataClassesValueClassesAndObjectsTravel() {
    val signed = Signed(UserId("ada"), listOf(UserId("bob")), "a" to 1L)
    for (message in listOf(Letter("ada", "bob", Mood.LOUD), Silence, signed, Signed(UserId("")), zeros, Wide(f33 = 0))) {
      assertThat(Messages.weigh(message)).isPositive()
      assertThat(codec.decode(codec.encode(message), Any::class.java)).isEqualTo(message)
      assertThat(codec.decode(codec.encodeBriefly(message), Any::class.java)).isEqualTo(message)
    }
    assertThat(codec.decode(codec.encode(Silence), Any::class.java)).isSameAs(Silence)
  }

  @Test
  fun aNewPropertyHasItsDefaultArgument() {
    assertThat(codec.decode(older.encode(OldOptions("a")), Any::class.java)).isEqualTo(Options(name = "a"))
    assertThat(codec.decode(older.encode(Narrow(-1)), Any::class.java)).isEqualTo(Wide(f32 = -1))
  }

  @Test
  fun aZeroDoesNotBecomeTheDefaultWhenAnOlderVersionSaves() {
    val saved = older.withUnknownPartsOf(listOf(Bytes.copyOf(codec.encode(zeros))), Bytes.copyOf(older.encode(OldOptions("b"))))

    assertThat(codec.decode(saved.toArray(), Any::class.java)).isEqualTo(zeros.copy(name = "b"))
  }

  @Test
  fun norWhenItsPropertyGainsADefault() {
    assertThat(codec.decode(older.encodeBriefly(Narrow(0)), Any::class.java)).isEqualTo(Wide(f32 = 0))
  }

  @Test
  fun whatCanChangeOrWouldBeLeftBehindIsRefusedWhenItIsRegistered() {
    val faults = mapOf(
      WithVar::class to "'count' must be a val",
      WithBody::class to "'length",
      Heir::class to "'uses'",
      Registry::class to "'names'",
      Ordinary::class to "make it a data class",
    )
    faults.forEach { (type, words) -> assertThatThrownBy { codec.register(type.java) }.hasMessageContaining(words) }
  }

  @Test
  fun aListThatCanChangeIsRefusedInTheSender() {
    assertThatThrownBy { Messages.weigh(zeros.copy(tags = zeros.tags + "a")) }
      .hasMessage("Options.tags is a java.util.ArrayList; use List.copyOf")
  }
}
