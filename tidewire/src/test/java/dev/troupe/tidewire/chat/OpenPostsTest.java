package dev.troupe.tidewire.chat;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class OpenPostsTest {
  private static final long MILLISECOND = 1_000_000;

  private final OpenPosts posts = new OpenPosts(0);

  @Test
  void anAnswerMakesRoomForTheNextPost() {
    Runnable answered = fill();
    assertThat(posts.isFull(0)).isTrue();
    answered.run();
    assertThat(posts.isFull(0)).isFalse();
  }

  @Test
  void postsThatAreNeverAnsweredGiveUpTheirPlacesWithinASecond() {
    fill();
    assertThat(posts.isFull(500 * MILLISECOND)).isTrue();
    assertThat(posts.isFull(1000 * MILLISECOND)).isFalse();
  }

  private Runnable fill() {
    for (int i = 1; i < OpenPosts.LIMIT; i++) {
      posts.open(0);
    }
    assertThat(posts.isFull(0)).isFalse();
    return posts.open(0);
  }
}
