import type { Connection } from "./connection.js";
import { Detour, isUnserved } from "./detour.js";
import { isSessionLost, Refusal, TagalongError } from "./error.js";
import { Handover } from "./handover.js";
import { Line } from "./line.js";
import type { Link } from "./link.js";
import type { Answer, Consistency, GroupName, Request } from "./records.js";
import { advance, tokensOf } from "./session.js";
import type { Tokens } from "./tokens.js";

const resendWithinMs = 1000;
// Each call that runs beside another adds a token to the session, and each later call carries them all.
const maxSideBySide = 64;
const maxReceipts = 8;
// Only an entry can merge tokens, so they must fit into one message with any argument.
const maxAddedBytes = 512 << 10;

/** A write that a cut-off site acknowledged alone, and that would be lost with that site's disk. */
interface UnsavedWrite {
  /** With the session that it depends on. */
  request: Request;
  /** Rises with each call that the client starts. */
  readonly serial: number;
  /** The tokens of its `local` answers. Sent with it, they let the new answer stand in for those in the session. */
  readonly receipts: { node: string; token: string }[];
  /** With the token of its first answer on each. */
  heldBy: WeakMap<Connection, string>;
  /** Which gave the `local` answer that the session rests on. */
  lastAt?: Connection | undefined;
}

/** The call that an answer is for. */
interface Origin {
  readonly serial: number;
  readonly follows?: string;
  readonly callOff?: boolean;
}

const aWatch: Origin = { serial: Infinity };

interface Caller {
  step(): void;
}

/** Keeps two for each node at most: a site gives the same run on each new connection, unless it has lost its disk. */
function noteReceipt({ receipts }: UnsavedWrite, node: string, token: string): void {
  const second = receipts.filter((receipt) => receipt.node === node)[1];
  if (second) second.token = token;
  else if (receipts.length < maxReceipts) receipts.push({ node, token });
}

/** What must come before the write after a refused one, since a site that has run that may yet commit it. */
function withLocalRuns({ request, receipts }: UnsavedWrite): string {
  return [request.session, ...receipts.map(({ token }) => token)].join(",");
}

function markedReceipts({ receipts }: UnsavedWrite): string[] {
  return receipts.map(({ token }) => `~${token}`);
}

/** What a client has seen of one group, and the writes to it that aren't safe yet. */
export class Past {
  session = "";
  causal = false;
  followed = false;
  /** On its site, although that is called silent: it has answered since, or another entry has been behind. */
  insists = false;
  /** Calls and watches under way. */
  users = 0;
  usedAt = -Infinity;
  /** Of the last added session, by the later of the clocks that an ID may have. */
  addedAt = -Infinity;
  /** An overloaded node has asked for no calls before then. */
  pausedUntil = -Infinity;
  readonly line = new Line();
  readonly watches = new Set<{ renewUnlessAt(link: Link | undefined): void }>();
  readonly unsaved: UnsavedWrite[] = [];
  /** Where they were last sent again. */
  triedAt: Link | undefined;
  /** Of the session: passes over the unsaved writes that have ended, and losses that were told. */
  mendings = 0;
  /** Times that the session has gone on without a lost write. */
  losses = 0;
  /** Of those, the ones that a call has failed for. */
  lossesFailed = 0;
  /** Of those, the ones that a call or a watch has told. */
  lossesTold = 0;
  readonly detour = new Detour();
  readonly handover = new Handover();
  /** Of the writes that were refused when sent again, until `flush` has reported them. */
  readonly refusals: TagalongError[] = [];
  /** The entry that gave a causal group's last token. */
  #site: Link | undefined;
  #tied = false;
  /**
   * The tokens of local writes that another entry has saved. The player wasn't shown those answers,
   * and its cut-off site lacks the state that they name. So only other entries are sent them.
   */
  #resent = "";
  /** Since those have come with an added session. */
  #guessesSite = false;
  /** The tokens that were held when a loss was last told, and that the failed call lacked. */
  #besideLoss: string[] = [];
  #consistency: Consistency | undefined;
  readonly #running = new Set<Caller>();
  readonly #queued = new Set<Caller>();
  readonly #passes = new WeakMap<Connection, Promise<TagalongError | undefined>>();

  constructor(
    readonly name: GroupName,
    private readonly tokens: Tokens,
  ) {}

  /** The entry to prefer, when others may be unable to meet the session. */
  get tiedTo(): Link | undefined {
    return this.#tied ? this.#site : undefined;
  }

  get ownerRunsWrites(): boolean {
    return this.#consistency === "strict" || this.#consistency === "bounded";
  }

  /** The session as a text. A token that was set aside is in it twice, once as a receipt, which an entry passes over. */
  get stored(): string {
    return tokensOf([...tokensOf(this.#resent).map((token) => `~${token}`), this.sessionAt(undefined)].join(",")).join(
      ",",
    );
  }

  /** Gives the text that hands an unsaved write over. */
  sessionOf(write: UnsavedWrite): string {
    const own = [write.request.session, ...markedReceipts(write)].join(",");
    return advance(Handover.textOf(write.request.id, own), "", this.unsaved[0]?.request.session ?? "");
  }

  /** Gives what an attempt at an entry carries for a session. */
  sessionAt(link: Link | undefined, session = this.session): string {
    return (link && link === this.#site) || !this.#resent ? session : advance(session, "", this.#resent);
  }

  /** For when the site is left, is back in touch, or has lost its disk. Reports whether the session has gained by it. */
  takeInResent(): boolean {
    if (!this.#resent) return false;
    for (const write of this.unsaved) {
      write.request = { ...write.request, session: this.sessionAt(undefined, write.request.session) };
    }
    [this.session, this.#resent] = [this.sessionAt(undefined), ""];
    this.mendings++;
    return true;
  }

  /** Reports whether a call may be sent. If not, it is stepped when its turn comes. */
  admit(call: Caller): boolean {
    if (this.#consistency === "strict" || this.#running.size < maxSideBySide) this.#running.add(call);
    if (this.#running.has(call)) this.#queued.delete(call);
    else this.#queued.add(call);
    return this.#running.has(call);
  }

  dismiss(call: Caller): void {
    this.#queued.delete(call);
    if (!this.#running.delete(call)) return;
    for (const next of this.#queued) {
      if (!this.admit(next)) break;
      queueMicrotask(() => next.step());
    }
  }

  /** Takes in what an answer says about the group. */
  absorb(request: Request, answer: Answer, link: Link, connection: Connection, origin = aWatch): void {
    if (answer instanceof TagalongError && !(answer instanceof Refusal)) return;
    const [code, saved] = answer instanceof Refusal ? [answer.code] : [undefined, answer.saved];
    this.#consistency = answer.consistency ?? this.#consistency;
    if (code === "session_behind") {
      // The entry is tried the other way: without the tokens that were set aside, or with them.
      if (this.#guessesSite && request.session === this.sessionAt(link))
        this.#site = link === this.#site ? undefined : link;
      [this.#tied, this.insists] = [true, true];
      this.detour.note(link);
    } else if (!(answer instanceof Refusal && isUnserved(answer))) this.detour.end();
    if (!answer.session || code === "session_behind" || code === "session_lost") return;
    const kept = saved === "local" ? this.unsaved.find((write) => write.request.id === request.id) : undefined;
    const held = this.session;
    const tied = saved === "local" || connection.silent.has(connection.node) || link.accused;
    if (!tied || link !== this.#site) this.takeInResent();
    // A strict group's token is only a route.
    if (answer.consistency === "strict") this.session = answer.session;
    // A write that is still where it was shows the player nothing, but its new token covers what others have written there since.
    else if (kept?.lastAt !== connection) this.session = advance(this.session, request.session, answer.session);
    if (answer.consistency !== "causal") return;
    if (origin !== aWatch && this.session !== held) this.#renewWatches(link);
    [this.causal, this.#site, this.#tied, this.insists] = [true, link, tied, link.accused];
    this.#guessesSite = false;
    if (saved === "yes" || (code === "conflict" && origin.callOff)) {
      this.line.noteSaved(origin.serial, request.session, answer.session);
    }
    if (answer instanceof Refusal || saved !== "local") return;
    const write = kept ?? this.#keep(request, origin);
    if (!write.heldBy.has(connection)) {
      noteReceipt(write, answer.node, answer.session);
      write.heldBy.set(connection, answer.session);
    }
    write.lastAt = connection;
  }

  /** Makes later calls, and later results of watches, see all that a session stands for. */
  add(session: string): void {
    const tokens = this.handover.take(session);
    const receipts = new Set(tokens.filter((token) => token.startsWith("~")));
    const resent = this.session ? [] : tokens.filter((token) => receipts.has(`~${token}`));
    const rest = tokens.filter((token) => !receipts.has(token) && !resent.includes(token));
    const [held, joined] = [this.session, advance(this.session, "", rest.join(","))];
    if (joined.length > maxAddedBytes) {
      throw new TagalongError("too_large", "too many sessions have been added: call the group, which merges them");
    }
    [this.session, this.causal] = [joined, true];
    if (resent.length > 0) [this.#resent, this.#guessesSite] = [advance(this.#resent, "", resent.join(",")), true];
    if (joined.length !== held.length) this.#renewWatches(undefined);
  }

  /** An entry holds a watch only to the session that it began with, and to what that entry has shown since. */
  #renewWatches(shownBy: Link | undefined): void {
    for (const watch of this.watches) watch.renewUnlessAt(shownBy);
  }

  #keep(sent: Request, { serial, follows = "" }: Origin): UnsavedWrite {
    const session = advance(this.handover.causesOf(sent), "", follows);
    const request = { ...sent, session, timeoutMs: resendWithinMs, freshId: false, order: undefined };
    const write = { request, serial, receipts: [], heldBy: new WeakMap() };
    // Unordered writes may be answered in another order than their calls.
    this.unsaved.splice(this.unsaved.filter((other) => other.serial <= serial).length, 0, write);
    return write;
  }

  /** Goes on without the writes that an entry has said are gone. */
  rewind(carried: string, { session }: Refusal): void {
    this.#besideLoss = tokensOf(advance(this.session, `${carried},${session}`, ""));
    this.session = advance(this.session, carried, session);
    this.mendings++;
    this.losses++;
  }

  /** Goes on in silence if a token from before the last loss has met that loss again, and reports whether it did. */
  forgives(carried: string, { session }: Refusal): boolean {
    const tokens = tokensOf(carried);
    if (!this.#besideLoss.some((token) => tokens.includes(token))) return false;
    this.#besideLoss = this.#besideLoss.filter((token) => !tokens.includes(token));
    this.session = advance(this.session, carried, session);
    this.mendings++;
    return true;
  }

  /** Notes that a call fails for the losses so far. */
  noteFailed(): void {
    this.lossesFailed = this.lossesTold = this.losses;
  }

  /** Has the unsaved writes sent again before the next call, wherever that goes. */
  doubtUnsaved(): void {
    for (const write of this.unsaved) [write.heldBy, write.lastAt] = [new WeakMap(), undefined];
  }

  /** Whether a call on this connection would see all the unsaved writes. */
  isHeldBy(connection: Connection): boolean {
    return this.unsaved.every((write) => write.heldBy.has(connection));
  }

  /** Sends the unsaved writes again, in order, unless that is under way. Gives the error that stopped it. */
  resend(link: Link, connection: Connection): Promise<TagalongError | undefined> {
    this.triedAt = link;
    let pass = this.#passes.get(connection);
    if (!pass) {
      pass = this.#pass(link, connection).then((error) => {
        this.#passes.delete(connection);
        if (!error) this.mendings++;
        return error;
      });
      this.#passes.set(connection, pass);
    }
    return pass;
  }

  async #pass(link: Link, connection: Connection): Promise<TagalongError | undefined> {
    // It goes on from where the last pass has stopped. If the connection holds them all, it asks whether they are saved by now.
    const from = Math.max(
      this.unsaved.findIndex((write) => !write.heldBy.has(connection)),
      0,
    );
    // Each write carries the token of the one before, which keeps their order.
    let previous = this.unsaved[from - 1]?.heldBy.get(connection) ?? "";
    for (const write of this.unsaved.slice(from)) {
      const [request, answer] = await this.#sendAgain(write, previous, link, connection);
      if (!this.unsaved.includes(write)) return; // a pass on another connection has got there first
      if (answer instanceof TagalongError) {
        if (this.tokens.curable(answer) || answer.code === "unauthenticated") return answer;
        const which = `write ${request.id} to ${request.function}/${request.group}`;
        const detail = `${which}, saved only locally, was refused when sent again: ${answer.detail}`;
        this.refusals.push(new TagalongError(answer.code, detail, "unknown", request.id));
        this.#drop(write, withLocalRuns(write));
        continue;
      }
      previous = answer.session;
      if (answer.saved === "yes" && this.#tied && link !== this.#site) {
        this.#resent = advance(this.#resent, request.session, answer.session);
        this.line.noteSaved(write.serial, request.session, answer.session);
        this.#drop(write, "");
        continue;
      }
      this.absorb(request, answer, link, connection, write);
      if (answer.saved !== "local") this.#drop(write, answer.session);
      else if (this.isHeldBy(connection)) return;
    }
    return;
  }

  /** A later pass will begin without this write, so the next one takes over what it must follow. */
  #drop(write: UnsavedWrite, session: string): void {
    const place = this.unsaved.indexOf(write);
    this.unsaved.splice(place, 1);
    const next = this.unsaved[place];
    if (next) next.request = { ...next.request, session: advance(next.request.session, "", session) };
  }

  async #sendAgain(
    write: UnsavedWrite,
    previous: string,
    link: Link,
    connection: Connection,
  ): Promise<[Request, Answer]> {
    const session = advance(this.sessionAt(link, write.request.session), "", previous);
    const request = {
      ...write.request,
      session: [session, ...markedReceipts(write)].join(","),
    };
    const answer = await connection.call(request);
    if (!(answer instanceof TagalongError) && !answer.saved) {
      return [request, new TagalongError("not_found", "a deploy has made its method a read")];
    }
    if (!isSessionLost(answer) || answer.session === session) return [request, answer];
    // What it had seen is gone, but the write itself must not be.
    if (!this.takeInResent()) write.request = { ...write.request, session: answer.session };
    return this.#sendAgain(write, "", link, connection);
  }
}
