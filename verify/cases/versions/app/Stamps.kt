import java.time.Instant

// Version 2 adds a property. The trigger is its default argument.
data class Profile(val name: String[2[, val seenAt: Instant = lately()]2])
fun lately(): Instant = [T[Instant.now()]T][U[Instant.EPOCH]U]

class Stamps : App.Model {
  override fun initial(): Any = Profile("")
  override fun key(name: String): Any = name
  override fun edit(name: String, value: Any): Any = (value as Profile).copy(name = name)
}
