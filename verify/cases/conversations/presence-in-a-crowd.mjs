// A crowd signs in to a busy node. The bug is a connection that its watcher does not count within 3 s. The control has no crowd and no load.
import * as r from "../rig/light.mjs";
import {probesInACrowd} from "../rig/crowd.mjs";
const probes = await probesInACrowd(() => {}, {waves: r.CONTROL ? 0 : 8, isBusy: !r.CONTROL});
const late = probes.map(p => (p.presentAt ?? r.now()) - p.laptop.signedInAt).sort((a, b) => a - b);
r.verdict(late.at(-1) > 3000, `${late.filter(ms => ms > 3000).length} of ${late.length} connections counted over 3 s after their signed_in. The median was ${late[20]} ms, and the longest ${late.at(-1)} ms`);
