package dev.troupe.verify.faults.check;

import dev.troupe.verify.faults.history.History;
import dev.troupe.verify.faults.history.Life;
import dev.troupe.verify.faults.history.Span;
import java.time.Duration;
import java.util.List;
import java.util.stream.Collectors;

/** A verdict on every promise. */
public record Judgement(List<Verdict> verdicts, String summary) {
  /** The exit status of a run in which only a want of cores explains a lost stream or name. */
  public static final int NOT_JUDGED = 3;

  /**
   * Checks a history.
   *
   * @param clockError how far the clocks of its machines may differ; zero on one machine
   */
  public static Judgement of(History history, Duration clockError) {
    var circumstances = new Circumstances(history, clockError.toNanos() / 1_000);
    var weather = new Weather(history, circumstances);
    var transcripts = Transcript.allIn(history);
    var disasters = new DisasterCheck(history, circumstances);
    List<Verdict> verdicts =
        List.of(
            new OrderCheck().judge(transcripts),
            new LossCheck(history, clockError.toNanos() / 1_000).judge(),
            new SignalCheck(history, circumstances).judge(transcripts),
            new NameCheck(history, circumstances).judge(),
            new StateCheck(history, circumstances, weather).judge(),
            new ValueCheck(history, circumstances, weather).judge(),
            new EntityWriteCheck(history, circumstances, weather).judge(),
            new SaveCheck(history, circumstances, weather).judge(),
            new PostCheck().judge(history),
            new WriteDeadlineCheck().judge(history),
            new LimitCheck().judge(history),
            disasters.judgeCrowds(),
            disasters.judgeFloods(),
            disasters.judgeLongCuts(weather),
            new ChatCheck(history).judge(),
            new UnreadCheck(history).judge(),
            new EditCheck().judge(history),
            new TopicCheck(history, circumstances, weather).judge(),
            new KeptCheck(history, circumstances).judge(),
            new JobCheck(history, circumstances).judge(),
            new VigilCheck(history, circumstances).judge(),
            new LetterCheck().judge(history),
            new ParcelCheck(history, circumstances).judge(),
            new PresenceCheck(history, weather).judge(),
            new NodeCheck(history).judge(),
            new ProgressCheck(history, weather).judge());
    List<Span> fair = weather.fairSpans();
    String summary =
        "%,d events; %.0f s of fair weather, in %.0f s of which some node stalled; nodes were starved of cores for %.0f%% of their time"
            .formatted(
                history.size(),
                fair.stream().mapToLong(Span::length).sum() / 1e6,
                fair.stream().mapToLong(weather::stalled).sum() / 1e6,
                starvedPercent(history));
    return new Judgement(verdicts, summary);
  }

  private static double starvedPercent(History history) {
    long starved = 0;
    long lived = 1;
    for (Life life : history.nodes()) {
      Span presence = Circumstances.presence(life);
      starved += life.starved(presence);
      lived += presence.length();
    }
    return 100.0 * starved / lived;
  }

  /** Whether nothing was found against any promise. */
  public boolean holds() {
    return verdicts.stream().allMatch(Verdict::holds);
  }

  /** 0 if the run has passed, 1 if a promise was broken, or else {@link #NOT_JUDGED}. */
  public int exitStatus() {
    return !holds() ? 1 : verdicts.stream().allMatch(Verdict::isJudged) ? 0 : NOT_JUDGED;
  }

  @Override
  public String toString() {
    return verdicts.stream().map(Verdict::toString).collect(Collectors.joining("\n", "", "\n"))
        + summary;
  }
}
