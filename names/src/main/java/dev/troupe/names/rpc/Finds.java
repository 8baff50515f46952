package dev.troupe.names.rpc;

import dev.troupe.names.wire.NamesAnswer;
import dev.troupe.names.wire.NamesQuestion;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** The look-ups that share one {@link NamesQuestion.Find}. */
final class Finds {
  private final List<String> names = new ArrayList<>();
  private final List<Consumer<NamesAnswer>> askers = new ArrayList<>();

  void add(String name, Consumer<NamesAnswer> then) {
    names.add(name);
    askers.add(then);
  }

  int size() {
    return names.size();
  }

  NamesQuestion question() {
    return new NamesQuestion.Find(List.copyOf(names));
  }

  void onAnswer(NamesAnswer answer) {
    for (int index = 0; index < askers.size(); index++) {
      askers.get(index).accept(answer instanceof NamesAnswer.Each each ? each.get(index) : answer);
    }
  }
}
