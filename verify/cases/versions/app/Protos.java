import java.util.*;
import shop.Shop.*;

public class Protos implements App.Model {
  record Doc(String title, Order order, Status status, Map<Status, Integer> counts) {}
  public Object initial() { return new Doc("", Order.getDefaultInstance(), Status.OPEN, Map.of()); }
  public Object key(String name) { return name; }
  public Object edit(String name, Object value) {
    Status two = Status.forNumber(2);
    return new Doc(name, Order.newBuilder().setStatus(two).build(), two, Map.of(two, 7));
  }
}
