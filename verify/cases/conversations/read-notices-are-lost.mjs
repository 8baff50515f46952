// In a calm cluster a laptop signs in, and its `watch_reads` is done. Only then does its user mark a room on the phone.
// The control waits two seconds before the mark.
import * as r from "../rig/light.mjs";
import {readNotices} from "../rig/crowd.mjs";
await readNotices(r.CONTROL ? 2000 : 0, {waves: 0, isBusy: false});
