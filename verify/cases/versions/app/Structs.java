import [U[billing]U][T[com.example.billing]T].Moved.*;

public class Structs implements App.Model {
  record Doc(Bill bill, Plan plan) {}
  public Object initial() { return new Doc(Bill.getDefaultInstance(), Plan.FREE); }
  public Object key(String name) { return name; }
  public Object edit(String name, Object value) { return new Doc(Bill.newBuilder().setPlan(Plan.PAID).build(), name.equals("both") ? Plan.PAID : null); }
}
