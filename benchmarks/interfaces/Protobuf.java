import com.google.protobuf.FieldMask;

/** A protobuf message with 2 or 1,000 words. */
void main() throws Exception {
  var echoes = new Echoes(builder -> builder.messages(FieldMask.class));
  echoes.finish(
      "Protobuf",
      echoes.localSend(words(2), Runnable::run),
      echoes.localSend(words(1_000), Runnable::run),
      echoes.remoteCall(words(2), Runnable::run),
      echoes.remoteCall(words(1_000), Runnable::run));
}

FieldMask words(int count) {
  return FieldMask.newBuilder().addAllPaths(IntStream.range(0, count).mapToObj(i -> "word " + i).toList()).build();
}
