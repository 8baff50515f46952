import java.util.*;

/** Version 2 removes one field from Line and one from Open. */
public class Retired implements App.Model {
  [T[@dev.troupe.process.RemovedFields("note")]T] record Line(String sku, int count [U[, String note]U]) {}
  sealed interface Phase {}
  [T[@dev.troupe.process.RemovedFields("clerk")]T] record Open(long since [U[, String clerk]U]) implements Phase {}
  record Paid(long sum) implements Phase {}
  record Doc(List<Line> lines, Map<String, Line> bySku, Optional<Line> gift, Phase phase) {}
  static Line line(int count) { return new Line("a", count [U[, "fragile"]U]); }
  public Object initial() { return new Doc(List.of(), Map.of(), Optional.empty(), null); }
  public Object key(String name) { return name; }
  public Object edit(String name, Object value) {
    Doc d = (Doc) value;
    return switch (name) {
      case "fill" -> new Doc(List.of(line(1)), Map.of("a", line(1)), Optional.of(line(1)), new Open(7 [U[, "ada"]U]));
      case "changeLine" -> new Doc(List.of(line(2)), d.bySku, d.gift, d.phase);
      case "dropLine" -> new Doc(List.of(), d.bySku, d.gift, d.phase);
      case "dropKey" -> new Doc(d.lines, Map.of(), d.gift, d.phase);
      case "dropGift" -> new Doc(d.lines, d.bySku, Optional.empty(), d.phase);
      case "pay" -> new Doc(d.lines, d.bySku, d.gift, new Paid(5));
      default -> throw new IllegalArgumentException(name);
    };
  }
}
