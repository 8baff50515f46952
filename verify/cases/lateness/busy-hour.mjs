// W2460 with no fault and no neighbour. The rooms of n1's readers get more posts than n1 can deliver. The control stays at 500 posts a second.
import * as r from "../rig/light.mjs";
import {audience} from "../rig/audience.mjs";
const it = await audience({readers: r.knob("READERS", 5000), rooms: r.knob("ROOMS", 500), each: 10, bytes: r.knob("BYTES", 1000)});
it.posting.rate = 500;
await it.watch(5);
if (!r.CONTROL) it.posting.rate = r.knob("RATE", 5000);
await it.watch(r.knob("FOR", 15));
it.judge();
