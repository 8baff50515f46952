# Shedding clients

**Problem.** A node that had fallen behind stayed there ([L2600](bugs/L2600-a-node-stays-behind-after-a-surge.md)).
