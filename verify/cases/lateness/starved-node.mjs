// W2460, on nodes that have CAP_SYS_NICE.
import {starve} from "../rig/audience.mjs";
await starve(true);
