import { TextDecoder, TextEncoder } from "tagalong-encoding/encoding-lite.js";
import { patch } from "./patch";

patch(globalThis, { TextEncoder, TextDecoder });
