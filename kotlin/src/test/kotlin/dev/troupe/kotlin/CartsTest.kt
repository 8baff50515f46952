package dev.troupe.kotlin

import dev.troupe.cluster.view.Address
import dev.troupe.log.Saved
import dev.troupe.node.ClusterFolder
import dev.troupe.node.Node
import dev.troupe.process.Behavior
import dev.troupe.process.Context
import dev.troupe.process.Pid
import dev.troupe.process.TypeName
import dev.troupe.topics.Event
import dev.troupe.topics.From
import java.nio.file.Path
import java.time.Duration
import java.util.concurrent.CompletableFuture
import org.assertj.core.api.Assertions.assertThat
import org.junit.jupiter.api.Test
import org.junit.jupiter.api.Timeout
import org.junit.jupiter.api.io.TempDir

@TypeName("shop.Basket")
data class Basket(val items: List<String> = emptyList())

data class Add(val item: String, val reply: Pid<Basket>)

class Cart(private val basket: Saved<Basket>) : Behavior<Add> {
  override fun onMessage(self: Context<Add>, message: Add) {
    val next = Basket(basket.get().items + message.item)
    self.onComplete(basket.save(next)) { message.reply.send(it) }
  }
}

@Timeout(180)
class CartsTest {
  private val patience = Duration.ofMinutes(1)

  @Test
  fun dataClassesAreMessagesSavedStatePostsAndElementsAmongThreeNodes(@TempDir folder: Path) {
    val port = (10_000..30_000).random()
    val plans = (0..2).map { ClusterFolder.Plan("n$it", Address("127.0.0.1", port + it), "z", Path.of("data")) }
    val cluster = ClusterFolder.init(folder, plans)
    val nodes = plans.map { Node.fromFile(cluster.configuration(it.name)).messages(Add::class.java).start() }
    try {
      val carts = nodes.map { it.keepSaved("cart", Basket::class.java, Basket(), ::Cart).get("ada") }
      val orders = nodes.map { it.topics("orders", Basket::class.java).get("all") }
      nodes.forEach { it.awaitReady(patience) }

      val basket = carts.mapIndexed { i, cart -> cart.call<Basket>({ Add("item $i", it) }, patience) }.last()
      assertThat(basket.items).containsExactly("item 0", "item 1", "item 2")

      val before = orders[0].head().join()
      orders[0].publish(Basket(basket.items.toMutableList())).join()
      nodes.zip(orders).forEach { (node, topic) ->
        val heard = CompletableFuture<Basket>()
        val reader = node.spawn(Behavior<Event<Basket>> { _, event -> if (event is Event.Published) heard.complete(event.message) })
        topic.subscribe(reader, From.after(before)) { it }
        assertThat(heard.join()).isEqualTo(basket)
      }

      nodes[0].state().set("sold", Basket::class.java).add(basket).retrying(patience).join()
      assertThat(nodes[1].state().set("sold", Basket::class.java).contains(basket).join()).isTrue()
    } finally {
      nodes.forEach(Node::close)
    }
  }
}
