package dev.troupe.names.protocol;

import dev.troupe.cluster.protocol.Host;
import dev.troupe.cluster.protocol.Protocol;
import dev.troupe.cluster.view.Member;
import dev.troupe.cluster.view.View;
import dev.troupe.names.directory.Directory;
import dev.troupe.names.directory.LapsedMembers;
import dev.troupe.names.directory.Registrar;
import dev.troupe.names.keeping.Keeper;
import dev.troupe.names.keeping.Ledger;
import dev.troupe.names.keeping.Seeker;
import dev.troupe.names.keeping.Warden;
import dev.troupe.names.lock.Holder;
import dev.troupe.names.lock.Replica;
import dev.troupe.names.site.Asker;
import dev.troupe.names.site.Site;
import dev.troupe.names.wire.Answer;
import dev.troupe.names.wire.NamesMessage;
import dev.troupe.names.wire.Question;
import dev.troupe.process.NodeId;
import java.util.concurrent.Executor;

/** Hands each event to the parts that it concerns. The parts may be used only within a step. */
public final class NamesProtocol implements Protocol<NamesMessage> {
  /** What it is installed as. */
  public static final String NAME = "names";

  /** Whatever on this node sends to holders that it has looked up. */
  public interface Cache {
    /** Stops sending by this name to {@code holder}; {@code then} is a step after the last send. */
    void recall(NodeId holder, String name, Runnable then);

    /** See {@link Question.Unstarted}. */
    default void setUnstarted(NodeId holder, String name, boolean isSo) {}
  }

  public final Site site;
  public final Holder holder;
  public final Replica replica;
  public final Directory directory;
  public final LapsedMembers lapsed;
  public final Registrar registrar;
  public final Keeper keeper;
  public final Seeker seeker;
  public final Warden warden;
  private final Cache cache;

  /**
   * Makes the parts.
   *
   * @param workers runs a task on any thread, after the work of recovery that is waiting now
   */
  public NamesProtocol(Host<NamesMessage> host, Ledger ledger, Cache cache, Executor workers) {
    this.cache = cache;
    site = new Site(host, this::onQuestion);
    holder = new Holder(site);
    replica = new Replica(site, new Orphanage());
    directory = new Directory(site, holder);
    lapsed = new LapsedMembers(site, holder);
    registrar = new Registrar(directory);
    keeper = new Keeper(site, holder, directory, ledger, workers);
    seeker = new Seeker(keeper, task -> afterRepair(ledger, task), workers);
    warden = new Warden(keeper, replica);
  }

  @Override
  public void onStart() {
    tickLeases();
    tick();
  }

  @Override
  public void onMessage(NodeId from, NamesMessage message) {
    switch (message) {
      case NamesMessage.Renew renew -> replica.onRenew(from, renew);
      case NamesMessage.Renewed renewed -> holder.onRenewed(from, renewed);
      case NamesMessage.Expired expired -> holder.onExpired(from, expired);
      case NamesMessage.Batch batch -> site.onBatch(from, batch);
      case NamesMessage.Receipt receipt -> site.onReceipt(from, receipt);
    }
  }

  @Override
  public void onPeerUp(Member peer) {
    site.onPeerUp(peer.id());
    holder.onPeerUp();
    keeper.onPeerUp(peer.id());
  }

  @Override
  public void onPeerDown(NodeId peer) {
    site.onPeerDown(peer);
    holder.onPeerDown(peer);
    replica.onPeerDown(peer);
    keeper.onPeerDown(peer);
  }

  @Override
  public void onView(View view) {
    site.adopt(view);
    replica.onView(view);
    holder.onView();
    keeper.onView(view);
    warden.onView(view);
  }

  private void onQuestion(Asker asker, Question question) {
    NodeId from = asker.node();
    switch (question) {
      case Question.ToReplica toReplica -> asker.reply(replica.answer(from, toReplica));
      case Question.ToKeeper toKeeper -> keeper.onQuestion(asker, toKeeper);
      case Question.Confirm(String name, boolean caching) ->
          keeper.aliases.confirm(asker, name, caching);
      case Question.Recall(String name) ->
          cache.recall(from, name, () -> asker.reply(Answer.Plain.YES));
      case Question.Unstarted(String name, boolean isSo) -> cache.setUnstarted(from, name, isSo);
      case Question.StillWanted _ -> throw new IllegalStateException("a conversation answers this");
    }
  }

  /** Replicas must agree within 3 s of a heal. The crowd that returns then has no such deadline. */
  private void afterRepair(Ledger ledger, Runnable task) {
    if (ledger.isRepairing()) {
      site.after(Holder.TICK, () -> afterRepair(ledger, task));
    } else {
      task.run();
    }
  }

  private void tickLeases() {
    holder.tickLeases();
    site.afterUrgently(Holder.TICK, this::tickLeases);
  }

  private void tick() {
    holder.tick();
    replica.tick();
    directory.tick();
    lapsed.tick();
    keeper.tick();
    seeker.tick();
    warden.tick();
    site.after(Holder.TICK, this::tick);
  }

  private final class Orphanage implements Replica.Listener {
    @Override
    public void onSilence(Replica.Silence silence) {
      warden.onSilence(silence);
    }

    @Override
    public void onLapse(NodeId holder) {
      warden.onLapse(holder);
    }

    @Override
    public void onAbandoned(int shard) {
      warden.onAbandoned(shard);
    }
  }
}
