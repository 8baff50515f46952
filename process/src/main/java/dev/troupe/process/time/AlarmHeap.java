package dev.troupe.process.time;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A binary heap whose alarms know their position, since most are cancelled before they ring. */
final class AlarmHeap {
  private final List<Alarm> heap = new ArrayList<>();

  @Nullable Alarm earliest() {
    return heap.isEmpty() ? null : heap.getFirst();
  }

  void add(Alarm alarm) {
    heap.add(alarm);
    settle(alarm, heap.size() - 1);
  }

  void remove(Alarm alarm) {
    if (alarm.position == Alarm.UNQUEUED) {
      return;
    }
    Alarm last = heap.removeLast();
    if (last != alarm) {
      settle(last, alarm.position);
    }
    alarm.position = Alarm.UNQUEUED;
  }

  private void settle(Alarm alarm, int hole) {
    while (hole > 0 && alarm.isBefore(heap.get((hole - 1) / 2))) {
      place(heap.get((hole - 1) / 2), hole);
      hole = (hole - 1) / 2;
    }
    for (int child = 2 * hole + 1; child < heap.size(); child = 2 * hole + 1) {
      if (child + 1 < heap.size() && heap.get(child + 1).isBefore(heap.get(child))) {
        child++;
      }
      if (!heap.get(child).isBefore(alarm)) {
        break;
      }
      place(heap.get(child), hole);
      hole = child;
    }
    place(alarm, hole);
  }

  private void place(Alarm alarm, int position) {
    heap.set(position, alarm);
    alarm.position = position;
  }
}
