package dev.troupe.tidewire.report;

import dev.troupe.tidewire.workload.Event;
import java.math.BigDecimal;
import java.math.MathContext;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.NavigableMap;
import java.util.function.ToDoubleFunction;

/** Lines over the seconds of a run as SVG, with its warm-up and its faults shaded. */
final class Chart {
  private static final int WIDTH = 960;
  private static final int HEIGHT = 250;
  private static final int LEFT = 64;
  private static final int RIGHT = WIDTH - 12;
  private static final int TOP = 10;
  private static final int BOTTOM = HEIGHT - 26;
  private static final int LANE = 18;
  private static final List<String> COLOURS = List.of("#0b6bcb", "#d9730d", "#2f9e44", "#9c36b5");

  private final String title;
  private final boolean logarithmic;
  private final NavigableMap<Integer, Totals> seconds;
  private final Map<String, double[]> lines = new LinkedHashMap<>();
  private final StringBuilder svg = new StringBuilder();
  private double low;
  private double high;

  Chart(String title, boolean logarithmic, NavigableMap<Integer, Totals> seconds) {
    this.title = title;
    this.logarithmic = logarithmic;
    this.seconds = seconds;
  }

  /** On a logarithmic scale, a zero leaves a hole in the line. */
  Chart line(String name, ToDoubleFunction<Totals> value) {
    lines.put(name, seconds.values().stream().mapToDouble(value).toArray());
    return this;
  }

  String html(List<Event> events) {
    add("<section><h2>%s</h2><p class=legend>", title);
    int colour = 0;
    for (String name : lines.keySet()) {
      add("<span><i style='background:%s'></i>%s</span>", COLOURS.get(colour++), name);
    }
    add("</p><svg viewBox='0 0 %d %d' role=img aria-label='%s'>", WIDTH, HEIGHT, title);
    box("warmup", seconds.firstKey(), 0, TOP, BOTTOM - TOP);
    events.stream()
        .filter(Event.Fault.class::isInstance)
        .forEach(fault -> box("fault", fault.at(), fault.until(), TOP, BOTTOM - TOP));
    drawAxes();
    colour = 0;
    for (double[] values : lines.values()) {
      draw(values, COLOURS.get(colour++));
    }
    return svg.append("</svg></section>").toString();
  }

  /** A bar for each event, on the same scale of time as the lines. */
  String lanes(List<Event> events) {
    add("<section><h2>%s</h2><svg viewBox='0 0 %d %d'>", title, WIDTH, TOP + LANE * events.size());
    int top = TOP;
    for (Event event : events) {
      String style = event instanceof Event.Fault ? "fault" : "event";
      box(style, event.at(), event.until(), top, LANE - 3);
      add("<text class=%s x=%.1f y=%d>%s</text>", style, x(event.at()) + 5, top + 11, event.kind());
      top += LANE;
    }
    return svg.append("</svg></section>").toString();
  }

  private void box(String style, double from, double to, int top, int height) {
    double width = Math.max(1, x(to) - x(from));
    add("<rect class=%s x=%.1f y=%d width=%.1f height=%d />", style, x(from), top, width, height);
  }

  private void drawAxes() {
    var values =
        lines.values().stream()
            .flatMapToDouble(Arrays::stream)
            .filter(value -> value > 0)
            .summaryStatistics();
    double most = values.getCount() == 0 ? 1 : values.getMax();
    double step = logarithmic ? 1 : step(most / 4);
    low = logarithmic ? Math.floor(Math.log10(Math.min(values.getMin(), most))) : 0;
    high = logarithmic ? Math.floor(Math.log10(most)) + 1 : (Math.floor(most / step) + 1) * step;
    for (int i = 0; low + i * step <= high + step / 2; i++) {
      double value = logarithmic ? Math.pow(10, low + i) : i * step;
      add("<line x1=%d x2=%d y1=%.1f y2=%.1f />", LEFT, RIGHT, y(value), y(value));
      add("<text x=%d y=%.1f text-anchor=end>%s</text>", LEFT - 6, y(value) + 4, label(value));
    }
    int gap = (int) Math.max(1, step(seconds.size() / 12.0));
    for (int tick = Math.ceilDiv(seconds.firstKey(), gap) * gap;
        tick <= seconds.lastKey();
        tick += gap) {
      add("<text x=%.1f y=%d text-anchor=middle>%d s</text>", x(tick), BOTTOM + 17, tick);
    }
  }

  private void draw(double[] values, String colour) {
    add("<path stroke='%s' d='", colour);
    boolean joined = false;
    int index = 0;
    for (int second : seconds.keySet()) {
      double value = values[index++];
      boolean shown = value > 0 || !logarithmic;
      if (shown) {
        add("%s%.1f %.1f", joined ? "L" : "M", x(second + 0.5), y(value));
      }
      joined = shown;
    }
    add("'/>");
  }

  private double x(double second) {
    double span = seconds.lastKey() + 1 - seconds.firstKey();
    return LEFT + Math.clamp((second - seconds.firstKey()) / span, 0, 1) * (RIGHT - LEFT);
  }

  private double y(double value) {
    double share = ((logarithmic ? Math.log10(value) : value) - low) / (high - low);
    return BOTTOM - share * (BOTTOM - TOP);
  }

  /** The next of 1, 2, 5, 10 and so on. */
  private static double step(double least) {
    double power = Math.pow(10, Math.floor(Math.log10(least)));
    return power * (least <= power ? 1 : least <= 2 * power ? 2 : least <= 5 * power ? 5 : 10);
  }

  private static String label(double value) {
    return value >= 1000
        ? String.format(Locale.ROOT, "%,.0f", value)
        : new BigDecimal(value, new MathContext(3)).stripTrailingZeros().toPlainString();
  }

  private void add(String format, Object... arguments) {
    svg.append(String.format(Locale.ROOT, format, arguments));
  }
}
