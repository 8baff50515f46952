# N80. Thousands of waiting monitors hold up their maker's sends by pid for many seconds

**Found by** a model review of the fix of [N71](N71-a-send-by-pid-overtakes-a-monitor-of-the-name.md), which caused it, on real nodes with no fault.

**How it showed.** A process monitored 2,000 registered names that its node had not cached, sent to 2,000 other processes on another node, and called one of them. That took 37 s, and 0.3 s before that fix. It depends on how soon the names are found: a try with 5,000 took 0.7 s.

**Cause.** Each waiting monitor kept a place. Any process may hold a registered name, so each send was checked against every place, with a question for each name, and all were checked again at each answer.

**Fix.** A monitor keeps no place if its maker already waits for 16 other registered names, or for 1,024 other kept ones, which need no question.

**Test.** `MonitorThenSendTest#thousandsOfMonitorsDoNotHoldUpSendsToThousandsOfBystanders` takes 4 s, and does not end in its 60 s without the fix. On real nodes, six such runs with up to 5,000 names now took 1 s at most.

**What failed on the way.** Nothing.

**Cost.** N71 is open beyond these bounds. To hold every send back there, without asking, would keep the order, but would stall a process for 4 s whenever some of its names cannot be looked up. That was not built.

**Review.** On three real nodes, up to 5,000 monitors followed by as many sends and a call took 0.3 s at most. 100 processes that each stayed just within the bound of 16 names took 0.7 s, and four with 1,024 kept names 0.2 s. No message was lost, and no monitor fired. Each was run once.
