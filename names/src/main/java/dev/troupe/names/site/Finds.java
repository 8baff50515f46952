package dev.troupe.names.site;

import dev.troupe.names.wire.Answer;
import dev.troupe.names.wire.Question;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** The look-ups that share one {@link Question.Find}. */
final class Finds {
  private final List<String> names = new ArrayList<>();
  private final List<Consumer<Answer>> askers = new ArrayList<>();

  void add(String name, Consumer<Answer> then) {
    names.add(name);
    askers.add(then);
  }

  int size() {
    return names.size();
  }

  Question question() {
    return new Question.Find(List.copyOf(names));
  }

  void onAnswer(Answer answer) {
    for (int index = 0; index < askers.size(); index++) {
      askers.get(index).accept(answer instanceof Answer.Each each ? each.get(index) : answer);
    }
  }
}
