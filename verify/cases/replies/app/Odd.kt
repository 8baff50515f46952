import dev.troupe.names.*
import dev.troupe.node.Node
import dev.troupe.process.*

@JvmInline value class Tags(val all: List<String>)
enum class Way { MAIL, PUSH }
data class Inner(val all: List<String> = listOf("a", "b"))
data class Wrapped(val text: String [2[, val more: Tags = Tags(listOf("a", "b"))]2])
data class Nested(val text: String [2[, val more: Inner = Inner()]2])
data class Built(val text: String [2[, val more: Map<String, List<Int>> = buildMap { put("a", mutableListOf(1)) }]2])
data class Sorted(val text: String [2[, val more: Set<String> = sortedSetOf("a", "b")]2])
data class Derived(val text: String [2[, val more: Collection<String> = text.split("")]2])
data class Generic<T>(val text: T [2[, val more: List<T> = listOf(text, text)]2])
@JvmRecord data class Record(val text: String [2[, val more: List<String> = listOf("a", "b")]2])
data class Wide(val p0: Int = 0, val p1: Int = 1, val p2: Int = 2, val p3: Int = 3, val p4: Int = 4, val p5: Int = 5, val p6: Int = 6, val p7: Int = 7, val p8: Int = 8, val p9: Int = 9, val p10: Int = 10, val p11: Int = 11, val p12: Int = 12, val p13: Int = 13, val p14: Int = 14, val p15: Int = 15, val p16: Int = 16, val p17: Int = 17, val p18: Int = 18, val p19: Int = 19, val p20: Int = 20, val p21: Int = 21, val p22: Int = 22, val p23: Int = 23, val p24: Int = 24, val p25: Int = 25, val p26: Int = 26, val p27: Int = 27, val p28: Int = 28, val p29: Int = 29, val p30: Int = 30, val p31: Int = 31, val p32: Int = 32 [2[, val more: List<String> = listOf("a", "b")]2])
data class Entries(val text: String [2[, val more: List<Way> = Way.entries]2])
data class InJava(val held: java.util.Optional<Set<Nested>>)
data class Show(val value: Any, val reply: Pid<String>)

class Odd : App.Model {
  private val values = listOf(Wrapped("hi"), Nested("hi"), Built("hi"), Sorted("hi"), Derived("hi"), Generic("hi"), Record("hi"), Wide(), Entries("hi"), InJava(java.util.Optional.of(setOf(Nested("a"), Nested("b")))))
  private lateinit var echoes: KeepAlive<Show>
  override fun initial(): Any = ""
  override fun edit(name: String, value: Any): Any = name
  override fun key(name: String): Any = name
  override fun types() = (values.map { it.javaClass } + Show::class.java).toTypedArray<Class<*>>()
  override fun declare(node: Node) { echoes = node.keepAlive("echo") { _: String -> Behavior<Show> { _, show -> show.reply.send(show.value.toString()) } } }
  override fun order(node: Node, w: Array<String>): Any =
    if (w[0] == "place") echoes.get("a").start(Placement.on(w[1])).join().let { "ok" }
    else echoes.get("a").call<String>({ reply -> Show(values.single { it.javaClass.name == w[1] }, reply) }, App.WAIT)
}
