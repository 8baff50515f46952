import dev.troupe.names.*
import dev.troupe.node.Node
import dev.troupe.process.*

const val KOTLINS = [T[true]T][U[false]U]

/** Version 2 adds a property with a default argument to each class. The control's collections are Java's. */
data class Empty(val text: String [2[, val more: List<String> = if (KOTLINS) emptyList() else java.util.List.of()]2])
data class One(val text: String [2[, val more: List<String> = if (KOTLINS) listOf("mail") else java.util.List.of("mail")]2])
data class Two(val text: String [2[, val more: List<String> = if (KOTLINS) listOf("mail", "push") else java.util.List.of("mail", "push")]2])
data class Roles(val text: String [2[, val more: Set<String> = if (KOTLINS) setOf("read", "write") else java.util.Set.of("read", "write")]2])
data class Show(val value: Any, val reply: Pid<String>)

class Defaults : App.Model {
  private val values = listOf(Empty("hi"), One("hi"), Two("hi"), Roles("hi"))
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
