/**
 * What a capturing lambda costs in compiled code. Run it with and without -XX:PerMethodTrapLimit=0:
 *
 * <p>java -Xbatch -XX:+UseG1GC -XX:+UnlockDiagnosticVMOptions -XX:+PrintIntrinsics Lambdas.java
 */
public class Lambdas {
  static Runnable kept;
  static int last;

  static void make(int number) {
    kept = () -> last = number;
  }

  static void makeAThousand() {
    for (int number = 0; number < 1000; number++) {
      make(number);
    }
  }

  public static void main(String[] arguments) {
    long took = 0;
    for (int round = 0; round < 4; round++) {
      long began = System.nanoTime();
      for (int batch = 0; batch < 8000; batch++) {
        makeAThousand();
      }
      took = System.nanoTime() - began;
    }
    System.out.println(took / 8e6 + " ns");
  }
}
