package dev.troupe.tidewire.chat;
import java.util.*; import java.util.concurrent.*; import java.time.*; import java.nio.file.*;
import dev.troupe.node.*; import dev.troupe.topics.*; import dev.troupe.process.supervision.*;
public class MarkBench {
  public static void main(String[] a) throws Exception {
    int N=5, USERS=Integer.getInteger("users",6000), SECS=Integer.getInteger("secs",20);
    var cluster = new dev.troupe.node.fixture.InJvmCluster().init(Path.of(a[0]), N);
    List<Node> nodes=new ArrayList<>(); List<Chat> chats=new ArrayList<>();
    for (int i=0;i<N;i++){ Node n=cluster.builder("n"+i).messages(Chat.MESSAGES.toArray(Class[]::new)).start(); nodes.add(n); chats.add(new Chat(n,new RestartLimit(100,Duration.ofSeconds(1)),Duration.ofHours(1),Hooks.none())); }
    nodes.forEach(n->n.awaitReady(Duration.ofSeconds(120))); chats.forEach(c->c.whenMembersAreListed().join());
    var os=(com.sun.management.OperatingSystemMXBean)java.lang.management.ManagementFactory.getOperatingSystemMXBean();
    long offset=1; var highest=new ConcurrentHashMap<Integer,Long>(); var rnd=new Random(1);
    for (int phase=0;phase<Integer.getInteger("phases",4);phase++){
      long cpu=os.getProcessCpuTime(), t0=System.nanoTime(); var done=new java.util.concurrent.atomic.LongAdder(); var failed=new java.util.concurrent.atomic.LongAdder(); long sent=0; var lat=new ConcurrentLinkedQueue<Long>(); int rate=Integer.getInteger("rate",1500);
      while (System.nanoTime()-t0<SECS*1e9){
        for (;sent<(System.nanoTime()-t0)/1e9*rate;sent++){ int u=rnd.nextInt(USERS), k=rnd.nextInt(4); long at=System.nanoTime(), off=1799076543210987L+offset++;
          chats.get(u%N).readMarks().mark("user-"+u,"room-"+k+"-"+(u/8+k*(u%8))%(USERS/8),new Position(0x123456789abcdefL,off),null).whenComplete((_,f)->{(f==null?done:failed).increment(); if (f==null&&u%50==0){lat.add(System.nanoTime()-at); highest.merge(u,off,Math::max);}}); }
        Thread.sleep(10);
      }
      var l=lat.stream().sorted().toList(); long r0=System.nanoTime(); int wrong=0, errs=0; for (int u=0;u<2000;u+=50){ long owed=highest.getOrDefault(u,0L); try { if (chats.get((u+1)%N).readMarks().of("user-"+u).join().values().stream().mapToLong(Position::offset).max().orElse(0)<owed) wrong++; } catch (Exception e){errs++;} }
      System.out.printf("phase   done p50 %d p99 %d ms; 40 reads took %d ms, %d wrong, %d failed%n", l.isEmpty()?0:l.get(l.size()/2)/1000000, l.isEmpty()?0:l.get(l.size()*99/100)/1000000,(System.nanoTime()-r0)/1000000,wrong,errs);
      System.out.printf("phase %d: %d sent %d done %d failed, %.0f us a mark%n",phase,sent,done.sum(),failed.sum(),(os.getProcessCpuTime()-cpu)/1e3/Math.max(1,done.sum()));
    }
    System.exit(0);
  }
}
