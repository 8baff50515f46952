// Compiled against the package's declarations, and never run.
import {RequestError, Tidewire, type Post, type Snapshot} from "@troupe/tidewire";

interface Attachment {
  file: string;
}

const chat = new Tidewire<Attachment>({url: ["ws://a/chat"], token: async () => "jwt", WebSocket});
chat.on("post", post => post.data?.file satisfies string | undefined);
chat.snapshot() satisfies Snapshot | undefined;
(await chat.history("hall")).posts satisfies Post<Attachment>[];
(await chat.post("hall", {data: {file: "cat.png"}})).number satisfies number;
new RequestError("closed", false).mayTakeEffect satisfies boolean;

// @ts-expect-error There is no such event.
chat.on("message", () => {});
// @ts-expect-error A gap has no text.
chat.on("gap", gap => gap.text);
// @ts-expect-error That is not an attachment.
chat.post("hall", {data: 7});
