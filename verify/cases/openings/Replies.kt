import dev.troupe.node.Node
import dev.troupe.process.*
import java.time.Duration
import java.util.concurrent.CompletableFuture

data class Get(val how: String, val n: Int, val reply: Pid<List<String>>)

fun main() {
  Node.start().use { node ->
    for (how in listOf("lambda", "reference", "future")) for (n in listOf(1, 2)) {
      val server = node.spawn(Behavior<Get> { self, get ->
        val rows = CompletableFuture.supplyAsync { Thread.sleep(100); (1..n).map { "row $it" }.toList() }
        when (get.how) {
          "lambda" -> self.onComplete(rows) { get.reply.send(it) }
          "reference" -> self.onComplete(rows, get.reply::send)
          else -> rows.thenAccept(get.reply::send)
        }
      })
      println("$how $n: " + runCatching { server.call<List<String>>({ Get(how, n, it) }, Duration.ofSeconds(4)) }.toString().take(330))
    }
  }
}
