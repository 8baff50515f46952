import dev.troupe.process.TypeName
import kotlin.time.Duration
import kotlin.time.Duration.Companion.seconds

@TypeName("app.Job") data class Job(val name: String, val timeout: [T[Duration = 5.seconds]T][U[Long = 5000]U])
fun job(name: String): Any = Job(name)
