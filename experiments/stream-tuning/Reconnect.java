import dev.troupe.cluster.security.*;
import dev.troupe.cluster.stream.*;
import dev.troupe.cluster.transport.Transport;
import dev.troupe.cluster.view.*;
import dev.troupe.process.NodeId;
import java.util.stream.Stream;

/**
 * How long one node takes to reopen its streams to 96 others after a cut. In a network namespace of
 * its own (unshare -rn; ip link set lo up), with the same empty FOLDER:
 *
 * <p>java -cp 'verify/target/lib/*' Reconnect.java many FOLDER, and once that has started, on four
 * other cores: ... Reconnect.java one FOLDER
 */
static final int PEERS = 96;

void main(String[] arguments) throws Exception {
  Path folder = Path.of(arguments[1]);
  Member one = member("n148x", "127.0.2.1");
  var peers = IntStream.range(100, 100 + PEERS).mapToObj(i -> member("n" + i, "127.0.1." + i)).toList();
  if (arguments[0].equals("many")) {
    var tls = CertificateAuthority.create(folder, "test").issue("node", folder);
    Files.write(folder.resolve("files"), List.of("" + tls.authority(), "" + tls.certificate(), "" + tls.key()));
    // The rest of the cluster is at one dead address.
    var rest = IntStream.range(0, 118).mapToObj(i -> member("absent" + i, "127.0.3.1"));
    var kept = Stream.concat(Stream.of(one), rest).toList();
    for (Member peer : peers) {
      start(peer, tls, kept);
    }
    IO.println("started");
    Thread.sleep(600_000);
  }
  var files = Files.readAllLines(folder.resolve("files")).stream().map(Path::of).toList();
  Transport node = start(one, new Security.MutualTls(files.get(0), files.get(1), files.get(2)), peers);
  await(node, PEERS);
  for (int round = 0; round < 4; round++) {
    nft("add table ip cut; add chain ip cut in { type filter hook input priority 0; };"
        + "add rule ip cut in ip saddr 127.0.2.1 drop; add rule ip cut in ip daddr 127.0.2.1 drop");
    Thread.sleep(9_000 + new Random().nextInt(3_000));
    nft("delete table ip cut");
    long healed = System.nanoTime();
    long cpu = ProcessHandle.current().info().totalCpuDuration().orElseThrow().toMillis();
    await(node, PEERS / 2);
    long half = System.nanoTime();
    await(node, PEERS);
    long all = System.nanoTime();
    Thread.sleep(1_500);
    cpu = ProcessHandle.current().info().totalCpuDuration().orElseThrow().toMillis() - cpu;
    IO.println("half after %.2f s, all after %.2f s; %d ms of CPU".formatted((half - healed) / 1e9, (all - healed) / 1e9, cpu));
  }
  System.exit(0);
}

Member member(String name, String host) {
  return new Member(new NodeId(name, 1), new Address(host, 7400), "zone");
}

Transport start(Member self, Security tls, List<Member> kept) throws IOException {
  var transport = new Transport(StreamSettings.of("test", self), self.address(), tls);
  transport.start();
  transport.streams().keepOpen(1, kept);
  return transport;
}

void await(Transport node, int streams) throws InterruptedException {
  while (node.statistics().open().size() < streams) {
    Thread.sleep(10);
  }
}

void nft(String rules) throws Exception {
  new ProcessBuilder("nft", rules).inheritIO().start().waitFor();
}
