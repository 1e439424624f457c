import type { CallOptions } from "./call.js";
import type { Group } from "./client.js";
import type { Reply } from "./reply.js";
import type { WatchOptions } from "./watch.js";

/** What the client needs of the type that `define` gives in a function's SDK. */
export interface FunctionType {
  readonly name: string;
  readonly "~methods"?: Record<string, { write: boolean; argument: unknown; result: unknown }>;
}

type Methods<F extends FunctionType> = NonNullable<F["~methods"]>;

type Reads<F extends FunctionType> = {
  [M in keyof Methods<F>]: false extends Methods<F>[M]["write"] ? M : never;
}[keyof Methods<F>];

/** An argument that is left out is sent as an empty object. */
type Rest<Argument, Options> =
  Record<never, never> extends Argument
    ? [argument?: Argument, options?: Options]
    : [argument: Argument, options?: Options];

/** A {@link Group} whose methods, arguments and results have the types that its function declares. */
export interface TypedGroup<F extends FunctionType> extends Omit<Group, "call" | "watch"> {
  call<M extends keyof Methods<F> & string>(
    method: M,
    ...rest: Rest<Methods<F>[M]["argument"], CallOptions>
  ): Promise<Reply<Methods<F>[M]["result"]>>;
  watch<M extends Reads<F> & string>(
    method: M,
    ...rest: Rest<Methods<F>[M]["argument"], WatchOptions>
  ): AsyncGenerator<Reply<Methods<F>[M]["result"]>, void>;
}
