import dev.troupe.log.*;
import dev.troupe.names.*;
import dev.troupe.process.*;
import java.util.function.*;

/** Two versions of one stored type, as a record and as an entity's saved state. A node knows only one of them. */
public class Credits extends App {
  @TypeName("Account") record Old(int credits) {}
  @TypeName("Account") record New(int credits, String plan) {}
  sealed interface Msg {}
  /** It subscribes if `spend` is negative, and only reads if that is 0. */
  record Order(int spend, Pid<String> reply) implements Msg {}
  static BiFunction<String, Integer, String> onRecord;
  static KeepAlive<Msg> entities;

  static void declare() {
    if (System.getProperty("new").contains(name)) declare(New.class, new New(0, ""), (it, spend) -> spend < 0 ? new New(5, "gold") : it);
    else declare(Old.class, new Old(0), (it, spend) -> new Old(it.credits - spend));
  }
  static <S> void declare(Class<S> type, S initial, BiFunction<S, Integer, S> change) {
    RecordStore<S> store = node.recordStore("credit", type, initial);
    onRecord = (id, spend) -> {
      var promise = store.promise(id).join();
      S next = change.apply(promise.value(), spend);
      promise.commit(next).join();
      return "ok " + next;
    };
    entities = node.keepSaved("account", type, initial, saved -> (self, m) -> {
      var order = (Order) m;
      self.onComplete(saved.save(change.apply(saved.get(), order.spend)), it -> order.reply.send("ok " + it));
    });
  }
  static String here(String sort, String id, int spend) {
    if (sort.equals("record")) return onRecord.apply(id, spend);
    var entity = entities.get(id);
    entity.stop().join();
    entity.start(Placement.on(name)).join();
    return entity.<String>call(reply -> new Order(spend, reply), ms(9000));
  }
  static Object subscribe(String[] a) { return here(a[0], a[1], -1); }
  static Object spend(String[] a) { return here(a[0], a[1], Integer.parseInt(a[2])); }
  static Object read(String[] a) { return here(a[0], a[1], 0); }
}
