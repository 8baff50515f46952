package dev.troupe.tidewire.gateway;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import org.jspecify.annotations.Nullable;

/**
 * Bounds what all connections together have sent before they are signed in. It counts at the
 * socket, so it does not matter whether the bytes wait as headers, half a frame or positions.
 *
 * <p>Those that have shown a good token have one budget, and all others another. When one is
 * passed, the party that holds the most of it loses its oldest connection. A user is a party, and
 * all who have shown no token are one.
 */
final class SignInBudget {
  /** Not counted, so that a usual sign-in is never refused. The {@link Roster} bounds their sum. */
  private static final int FREE_BYTES = 8 << 10;

  private static final class Party {
    final SequencedSet<Account> accounts = new LinkedHashSet<>();
    long bytes;
  }

  private static final class Pool {
    final Map<String, Party> parties = new HashMap<>();
    long bytes;

    void add(Account account, long more) {
      Party party = parties.computeIfAbsent(account.party, _ -> new Party());
      party.accounts.add(account);
      account.counted += more;
      party.bytes += more;
      bytes += more;
    }

    void remove(Account account) {
      if (parties.get(account.party) instanceof Party party && party.accounts.remove(account)) {
        party.bytes -= account.counted;
        bytes -= account.counted;
        account.counted = 0;
        if (party.accounts.isEmpty()) {
          parties.remove(account.party);
        }
      }
    }

    Account firstToGo() {
      return Collections.max(parties.values(), Comparator.comparingLong(party -> party.bytes))
          .accounts
          .getFirst();
    }
  }

  /** The first handler of a connection until it has signed in. The budget's lock guards it. */
  private final class Account extends ChannelInboundHandlerAdapter {
    final Channel channel;
    String party = "";
    long received;
    long counted;

    /** Null once it has signed in, or has to go. */
    @Nullable Pool pool = withoutToken;

    Account(Channel channel) {
      this.channel = channel;
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
      var bytes = (ByteBuf) message;
      List<Account> refused = charge(this, bytes.capacity()); // One byte can keep its whole buffer.
      refused.forEach(Account::refuse);
      if (refused.contains(this)) {
        bytes.release();
      } else {
        context.fireChannelRead(bytes);
      }
    }

    @Override
    public void handlerRemoved(ChannelHandlerContext context) {
      settle(this);
    }

    void onToken(String user) {
      transfer(this, user).forEach(Account::refuse);
    }

    /** It does not linger, since what it holds is not counted any more. */
    void refuse() {
      channel.pipeline().fireUserEventTriggered(Farewell.TRY_ELSEWHERE);
      channel.close();
    }
  }

  private final long bytesOfEachPool;
  private final Pool withoutToken = new Pool();
  private final Pool withToken = new Pool();

  SignInBudget(long bytesOfEachPool) {
    this.bytesOfEachPool = bytesOfEachPool;
  }

  void onConnected(Channel channel) {
    channel.pipeline().addFirst(new Account(channel));
  }

  /** It has shown a good token, and more parts are to come. */
  static void onToken(Channel channel, String user) {
    if (channel.pipeline().get(Account.class) instanceof Account account) {
      account.onToken(user);
    }
  }

  static void onSignedIn(Channel channel) {
    channel.pipeline().remove(Account.class);
  }

  /** Returns those that have to go. */
  private synchronized List<Account> charge(Account account, int bytes) {
    Pool pool = account.pool;
    if (pool == null) {
      return List.of(account);
    }
    account.received += bytes;
    if (account.received > FREE_BYTES) {
      pool.add(account, account.received - FREE_BYTES - account.counted);
    }
    var refused = new ArrayList<Account>();
    while (pool.bytes > bytesOfEachPool) {
      refused.add(pool.firstToGo());
      settle(refused.getLast());
    }
    return refused;
  }

  private synchronized List<Account> transfer(Account account, String user) {
    if (account.pool == withoutToken) {
      withoutToken.remove(account);
      account.pool = withToken;
      account.party = user;
    }
    return charge(account, 0);
  }

  private synchronized void settle(Account account) {
    if (account.pool != null) {
      account.pool.remove(account);
      account.pool = null;
    }
  }
}
