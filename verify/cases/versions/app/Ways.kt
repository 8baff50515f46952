import dev.troupe.log.Saved
import dev.troupe.names.*
import dev.troupe.node.Node
import dev.troupe.process.*
import dev.troupe.state.Kind
import dev.troupe.topics.*
import java.util.concurrent.ConcurrentHashMap
import kotlin.time.Duration
import kotlin.time.Duration.Companion.seconds

@JvmInline value class UserId(val raw: Long)
@JvmInline value class Nick(val raw: String)
@JvmInline value class Tags(val all: List<String>)
enum class Mood { CALM { override fun toString() = "calm" }, BUSY }
sealed class Where { data object Home : Where(); data class At(val floor: Int = 3 [2[, val desk: Int = floor + 7]2]) : Where() }
data class Meta(val list: List<String>, val n: Int = 5, val s: String? = "s", val box: Int? = 4, val id: UserId = UserId(9), val nick: Nick? = Nick("x"),
  val tags: Tags = Tags(listOf("t", "u")), val set: Set<String>? = setOf("b", "a"), val map: Map<UserId, List<Int>> = mapOf(UserId(0) to listOf(0, 1)),
  val mood: Mood? = Mood.BUSY, val where: Where? = Where.Home, val d: Double = 1.0, val pair: Pair<Int, String?> = 1 to "p"
  [2[, val on: Boolean = true, val wait: Duration = 5.seconds, val more: List<String>? = listOf("m", "n"), val twice: Int = 2 * n + 1, val other: UserId? = UserId(1)]2])
data class Order(val what: String, val meta: Meta?, val reply: Pid<List<Meta>>?)
data class Held(val all: List<Meta>)
data class Ask(val meta: Meta, val ticket: Ticket)

class Ways : App.Model {
  fun make(name: String, list: List<String>, whole: Boolean): Meta = when (name) {
    "zero" -> Meta(list, 0, "", 0, UserId(0), Nick(""), Tags(emptyList()), emptySet(), emptyMap(), Mood.CALM, Where.At(0), -0.0, 0 to "")
      [2[.let { if (whole) it.copy(on = false, wait = Duration.ZERO, more = emptyList(), twice = 0, other = UserId(0), where = Where.At(0, 0)) else it }]2]
    "null" -> Meta(list, 0, null, null, UserId(0), null, Tags(list), null, emptyMap(), null, null, 0.0, 0 to null)
      [2[.let { if (whole) it.copy(more = null, other = null) else it }]2]
    "full" -> Meta(list, 1, "z", 2, UserId(3), Nick("q"), Tags(list), (1..20).map { "e$it" }.shuffled().toSet(), (1..9L).shuffled().associate { UserId(it) to listOf(1, 2) }, Mood.CALM, Where.At(2), Double.NaN)
    else -> Meta(list)
  }
  override fun initial(): Any = ""
  override fun edit(name: String, value: Any): Any = name
  override fun key(name: String): Any = name
  override fun types() = arrayOf<Class<*>>(Order::class.java, Held::class.java, Ask::class.java)
  val type = Meta::class.java
  val got = ConcurrentHashMap<String, Any>()
  lateinit var plain: Topics<Meta>; lateinit var durable: EntityTopics<Ask, Meta>; lateinit var keepers: KeepAlive<Order>
  override fun declare(node: Node) {
    plain = node.topics("plain", type)
    durable = node.durableTopics("durable", type, { topic -> Behavior<Ask> { _, ask -> topic.publish(ask.meta.copy(list = ask.meta.list.toMutableList()), ask.ticket) } }, KeepAliveOptions.DEFAULT, Durability.DEFAULT)
    keepers = node.keepSaved("keeper", Held::class.java, Held(emptyList())) { saved: Saved<Held> -> Behavior<Order> { self, order ->
      val list = mutableListOf("a", "b"); val meta = order.meta?.copy(list = list)
      when (order.what) {
        "begin" -> { saved.save(Held(listOf(meta!!))); saved.remind(self, "r", java.time.Duration.ofMillis(300), Order("add", meta, null)); self.sendAfter(java.time.Duration.ofMillis(300), Order("add", meta, null)); list.clear() }
        "add" -> saved.save(Held(saved.get().all + order.meta!!))
        else -> order.reply!!.send(saved.get().all)
      } } }
  }
  override fun order(node: Node, w: Array<String>): Any {
    val k = w[1]; val st = node.state(); val bad = mutableListOf<String>()
    val presence = st.presence("p$k", type); val set = st.set("s$k", type); val register = st.register("r$k", type); val map = st.map("m$k", type, Kind.register(type)); val group = st.group("g$k", type)
    fun attempt(way: String, body: () -> Unit) = try { body() } catch (e: Throwable) { bad += "$way $e"; System.err.println("ATTEMPT $way $e") }
    when (w[0]) {
      "expect" -> { got.clear()
        presence.subscribe { it.joined().values.forEach { m -> got["presence"] = m } }
        set.subscribe { it.added().forEach { m -> got["set"] = m } }
        register.subscribe { it.forEach { m -> got["register"] = m } }
        map.subscribe { it.updated().forEach { (key, v) -> got["key"] = key; got["value"] = v.single() } }
        group.join(node.spawn(Behavior<Meta> { _, m -> got["group"] = m })).join()
        for ((way, topic) in listOf("plain" to plain.get(k), "durable" to durable.get(k)))
          topic.subscribe(node.spawn(Behavior<Event<Meta>> { _, e -> if (e is Event.Published) got[way] = e.message() }), From.now()) { it }
      }
      "spread" -> mapOf<String, (Meta) -> Any>(
          "presence" to { presence.track(node.spawn(Behavior<Any> { _, _ -> }), it) }, "set" to { set.add(it) }, "register" to { register.set(it) }, "map" to { map.at(it).set(it) },
          "group" to { group.publish(it) }, "plain" to { plain.get(k).publish(it) }, "durable" to { m -> durable.get(k).submit(null) { Ask(m, it) } }, "keeper" to { keepers.get(k).send(Order("begin", it, null)) },
        ).filterKeys { it != "group" || w[2] != "without-group" }.forEach { (way, send) -> attempt(way) { val list = mutableListOf("a", "b"); send(make(w[2], list, true)); list.clear() } }
      "judge" -> {
        val want = make(w[2], listOf("a", "b"), w[3] == "2")
        attempt("presence") { got["presence read"] = presence.readAgreed().join().value().values.single() }
        attempt("page") { got["page"] = set.excerpt(5).join().let { set.read().join().single() } }
        attempt("contains") { check(set.contains(want).join()) }
        attempt("at") { got["at"] = map.at(want).readAgreed().join().value().single() }
        attempt("history") { got["history"] = durable.get(k).history(null, 5, null).join().messages().single().message() }
        attempt("saved") { val keeper = keepers.get(k); val all = keeper.call<List<Meta>>({ Order("get", null, it) }, App.WAIT); check(all.size == 3); check(all.all { it == want || it == make(w[2], listOf("a", "b"), false) }) { all } }
        for (way in "presence set register key value group plain durable".split(" ") + got.keys)
          if (got[way] != want && !(way in listOf("durable", "history") && got[way] == make(w[2], listOf("a", "b"), false))) { bad += way; System.err.println("WRONG $way ${got[way]} WANT $want") }
      }
    }
    return bad.distinct()
  }
}
