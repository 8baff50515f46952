// An agent for `jcmd PID JVMTI.agent_load`. It writes a histogram just after the next young pause, with the dead
// objects unless the file's name ends in "live". The difference of two is what was promoted between them.
import java.lang.management.*;import java.nio.file.*;import javax.management.*;
public class Histo {
  public static void agentmain(String out) throws Exception {
    Thread t=new Thread(()->{try{
      var gc=ManagementFactory.getGarbageCollectorMXBeans().stream().filter(b->b.getName().contains("Young")).findFirst().get();
      var s=ManagementFactory.getPlatformMBeanServer();var n=new ObjectName("com.sun.management:type=DiagnosticCommand");s.getMBeanInfo(n);
      long c=gc.getCollectionCount();while(gc.getCollectionCount()==c)Thread.sleep(1);
      Files.writeString(Path.of(out),System.currentTimeMillis()+"\n"+s.invoke(n,"gcClassHistogram",new Object[]{new String[]{out.endsWith("live")?"-parallel=2":"-all"}},new String[]{String[].class.getName()}));
    }catch(Exception e){e.printStackTrace();}});t.setDaemon(true);t.start();
  }
}
