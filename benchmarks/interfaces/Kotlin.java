import dev.troupe.kotlin.Basket;

/** A data class with 2 or 1,000 words, in an immutable list or in one that each send must copy. */
void main(String[] arguments) throws Exception {
  var echoes = new Echoes(builder -> builder.messages(Basket.class));
  if (arguments[0].equals("copied")) {
    echoes.finish(
        "Kotlin, copied",
        echoes.localSend(new Basket(new ArrayList<>(words(2))), Runnable::run),
        echoes.localSend(new Basket(new ArrayList<>(words(1_000))), Runnable::run));
  }
  echoes.finish(
      "Kotlin",
      echoes.localSend(new Basket(words(2)), Runnable::run),
      echoes.localSend(new Basket(words(1_000)), Runnable::run),
      echoes.remoteCall(new Basket(words(2)), Runnable::run),
      echoes.remoteCall(new Basket(words(1_000)), Runnable::run));
}

List<String> words(int count) {
  return IntStream.range(0, count).mapToObj(i -> "word " + i).toList();
}
