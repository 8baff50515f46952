import kotlin.time.Duration
import kotlin.time.Duration.Companion.seconds
@JvmInline value class Id(val v: Long)
@JvmInline value class Name(val v: String)
data class Grant(val who: String, val mayWrite: Boolean = true, val n: Int = 5, val text: String? = "x", val l: List<String> = listOf("a"))
data class Plan(val who: String [T[, val limit: Int = 100]T])
@JvmRecord data class Rec(val who: String, val limit: Int = 100 [T[, val on: Boolean = true]T])
data class Values(val id: Id, val name: Name?, val d: Duration, val u: UInt = 7u, val boxed: Id? = Id(3), val ids: List<Id> = emptyList())
data class Gains(val who: String, val n: Int [T[= 9]T], val b: Boolean [T[= true]T])
data class Loses(val who: String, val n: Int [U[= 9]U])
data class Shifts(val who: String, val n: Int = [U[9]U][T[10]T])
data class Drops(val who: String [U[, val n: Int = 9]U])
data class Outer(val p: Plan, val g: Set<Grant> = emptySet(), val m: Map<Plan, Int> = emptyMap())
data class Gen<T>(val v: T)
data class Both(val a: Rec, val b: Rec)
data object One
enum class Mode { A { override fun toString() = "a" }, B }
@JvmRecord data class Twin(val who: String [2[, val limit: Int = 100]2])
object Zoo {
  @JvmStatic fun twin(who: String, limit: Int): Any = Twin(who [2[, limit]2])
  @JvmStatic fun all(): Map<String, List<Any>> = mapOf(
    "grant" to listOf(Grant("a"), Grant("a", false, 0, "", emptyList()), Grant("a", false, 0, null), Grant("")),
    "plan" to listOf(Plan("a"), Plan("")),
    "rec" to listOf(Rec("a"), Rec("a", 0)),
    "values" to listOf(Values(Id(0), null, Duration.ZERO, 0u, null), Values(Id(0), Name(""), Duration.ZERO, 0u, Id(0)), Values(Id(1), Name("n"), 5.seconds, ids = java.util.List.of(Id(0), Id(2)))),
    "gains" to listOf(Gains("a", 0, false), Gains("a", 9, true)),
    "loses" to listOf(Loses("a", 0), Loses("a", 9)),
    "shifts" to listOf(Shifts("a", 0), Shifts("a", 9), Shifts("a", 10)),
    "drops" to listOf(Drops("a"), Drops("b" [U[, 0]U])),
    "outer" to listOf(Outer(Plan("a")), Outer(Plan("a"), java.util.Set.of(Grant("a"), Grant("a", false, 0)), java.util.Map.of(Plan(""), 0))),
    "gen" to listOf(Gen(0), Gen(""), Gen(null), Gen(Id(0)), Gen(Rec("a", 0))),
    "both" to listOf(Both(Rec("a", 0), Rec("a")), Both(Rec("a"), Rec("a", 0))),
    "id" to listOf(Id(0), Id(1)), "one" to listOf(One), "mode" to listOf(Mode.A, Mode.B))
}
