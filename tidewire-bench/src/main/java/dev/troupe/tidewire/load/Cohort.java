package dev.troupe.tidewire.load;

import dev.troupe.tidewire.ledger.Entry.Answer;
import dev.troupe.tidewire.workload.Draw;
import dev.troupe.tidewire.workload.Event;
import dev.troupe.tidewire.workload.Popularity;
import dev.troupe.tidewire.workload.Share;
import dev.troupe.tidewire.workload.World;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * Users whose clients come to this node together, at the start or from a lost node, and their
 * posts.
 */
final class Cohort {
  private final Crowd crowd;
  private final Stage stage;
  private final int number;
  private final int[] users;
  private final Posters posters;
  private final List<Posters> hotPosters;

  Cohort(Crowd crowd, Popularity popularity, int number, IntPredicate includes) {
    this.crowd = crowd;
    this.stage = crowd.stage();
    this.number = number;
    World world = stage.world();
    int rooms = stage.workload().rooms();
    users = IntStream.range(0, stage.workload().users()).filter(includes).toArray();
    posters = new Posters(crowd, new Share(world, popularity, 0, rooms, includes));
    hotPosters =
        IntStream.range(rooms, world.roomsEver())
            .mapToObj(
                room -> new Posters(crowd, new Share(world, popularity, room, room + 1, includes)))
            .toList();
  }

  int[] users() {
    return users;
  }

  int number() {
    return number;
  }

  Posters posters() {
    return posters;
  }

  /** Starts the posts of those who are here, from a time to the end of the run. */
  void startPosting(double from) {
    double duration = stage.workload().duration();
    int part = number * (1 + hotPosters.size());
    stage.crew().start("posts", () -> posters.run(stage.random(Draw.POSTS, part), from, duration));
    for (int i = 0; i < hotPosters.size(); i++) {
      Posters hot = hotPosters.get(i);
      Event.HotRoom event = stage.world().hotRoom(stage.workload().rooms() + i);
      var random = stage.random(Draw.POSTS, part + 1 + i);
      IntStream.range(0, hot.share().size()).forEach(membership -> hot.setOut(membership, true));
      stage.crew().start("hot joins", () -> joinAll(hot, Math.max(from, event.at())));
      double until = Math.min(event.until(), duration);
      stage.crew().start("hot posts", () -> hot.run(random, Math.max(from, event.at()), until));
    }
  }

  private void joinAll(Posters hot, double at) throws InterruptedException {
    stage.clock().sleepUntil(at);
    Window window = new Window("Joining a hot room");
    for (int membership = 0; membership < hot.share().size(); membership++) {
      int joining = membership;
      window.run(() -> join(hot, joining));
    }
    window.finish();
  }

  /** A client tries until the run ends. The audit counts those that never got in. */
  private CompletableFuture<?> join(Posters hot, int membership) {
    int room = hot.share().room(membership);
    int user = hot.share().user(membership);
    int device = crowd.drawDevice(user, ThreadLocalRandom.current());
    CompletableFuture<Answer> answered =
        crowd.wayTo(user, device) instanceof Trips way
            ? way.join(user, device, room)
            : crowd.requests().joinUnlessIn(crowd.client(user, device), room);
    return answered.thenAccept(
        answer -> {
          if (answer == Answer.ACCEPTED) {
            hot.setOut(membership, false);
          } else if (stage.clock().seconds() < stage.workload().duration()) {
            throw new IllegalStateException("The answer was " + answer);
          }
        });
  }
}
