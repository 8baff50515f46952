import dev.troupe.tidewire.load.ClientPlan;
import dev.troupe.tidewire.load.ClientProcess;
import dev.troupe.tidewire.workload.WorkloadFile;
import dev.troupe.tidewire.workload.World;
import java.net.URI;
import java.nio.file.Path;
import java.util.stream.Stream;

/** One client process. Its arguments: the run's folder, its index, the reconnects, and the URLs. */
public final class NatsClients {
  public static void main(String[] arguments) throws Exception {
    Path folder = Path.of(arguments[0]);
    WorkloadFile file = WorkloadFile.read(folder.resolve("workload.json"));
    var protocol = new NatsProtocol(new World(file.workload()));
    var plan =
        new ClientPlan(
            file,
            Integer.parseInt(arguments[1]),
            Stream.of(arguments[3].split(",")).map(URI::create).toList(),
            folder.resolve("results"),
            Integer.parseInt(arguments[2]),
            false);
    ClientProcess.run(plan, protocol, System.out);
  }
}
