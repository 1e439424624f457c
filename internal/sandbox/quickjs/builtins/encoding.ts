import { TextDecoder, TextEncoder } from "tagalong-encoding/encoding-lite.js";
import { patch } from "./patch";

// The package takes each character through the interpreter. For plain UTF-8, the engine's own conversions are many times quicker.
const { decode } = TextDecoder.prototype;
const streamed = new WeakSet<object>();

patch(TextEncoder.prototype, {
  encode: (text: unknown = "") => Uint8Array.fromBase64(btoa(unescape(encodeURIComponent(`${text}`.toWellFormed())))),
});

patch(TextDecoder.prototype, {
  decode(this: TextDecoder, bytes?: unknown, options?: object) {
    if (options !== undefined) streamed.add(this);
    if (this.encoding === "utf-8" && bytes instanceof Uint8Array && bytes[0] !== 0xef && !streamed.has(this)) {
      try {
        return decodeURIComponent(escape(atob(bytes.toBase64())));
      } catch {} // it is malformed
    }
    return decode.call(this, bytes, options);
  },
});

patch(globalThis, { TextEncoder, TextDecoder });
