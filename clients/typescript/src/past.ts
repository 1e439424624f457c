import type { Connection } from "./connection.js";
import { Detour, isUnserved } from "./detour.js";
import { isSessionLost, Refusal, TagalongError } from "./error.js";
import { RisingIds } from "./ids.js";
import { Line } from "./line.js";
import type { Link } from "./link.js";
import type { Answer, Consistency, GroupName, Result } from "./records.js";
import { advance, namesSheet, tokensOf, withoutSheets } from "./session.js";

// Each call that runs beside another adds a token to the session, and each later call carries them all.
const maxSideBySide = 64;
// Only an entry can merge tokens, so they must fit into one message with any argument.
const maxAddedBytes = 512 << 10;

interface Caller {
  step(): void;
}

/** Where an attempt went, and how its group stood then. */
export interface Departure {
  readonly link: Link;
  readonly connection: Connection;
  /** As it was carried or, for a watch, last brought. */
  session: string;
  readonly mendings: number;
  readonly leavings: number;
}

/** What a client has seen of one group, and what it has under way there. */
export class Past {
  session = "";
  causal = false;
  followed = false;
  /** It may go on without its local writes, once their site is left behind. */
  givesUp = false;
  /** On its site, although that is called silent: it has answered since, or another entry has been behind. */
  insists = false;
  /** Calls and watches under way. */
  users = 0;
  usedAt = -Infinity;
  /** An overloaded node has asked for no calls before then. */
  pausedUntil = -Infinity;
  readonly line = new Line();
  readonly ids = new RisingIds();
  readonly watches = new Set<{ renewUnlessAt(link: Link | undefined): void }>();
  /** Times that the session has gone on without a lost write. */
  losses = 0;
  /** Of those, the ones that a call has failed for. */
  lossesFailed = 0;
  /** Of those, the ones that a call or a watch has told. */
  lossesTold = 0;
  /** Of the losses, those that took local writes. */
  localLosses = 0;
  /** Of those, the ones that a flush has reported. */
  flushedLosses = 0;
  readonly detour = new Detour();
  /** The entry that gave a causal group's last token. */
  #site: Link | undefined;
  #tied = false;
  /** Times that it has stopped waiting for its site. */
  #leavings = 0;
  /** Times that lost writes were taken out of the session, whether or not they had been told before. */
  #mendings = 0;
  /** The tokens that were held when a loss was last told, and that the failed call lacked. */
  #besideLoss: string[] = [];
  #consistency: Consistency | undefined;
  readonly #running = new Set<Caller>();
  readonly #queued = new Set<Caller>();

  constructor(
    readonly name: GroupName,
    /** When the client first met the group, or was last given a session. A predecessor's IDs are older. */
    public takenOverAt: number,
  ) {}

  /** The entry to prefer, when others may be unable to meet the session. */
  get tiedTo(): Link | undefined {
    return this.#tied ? this.#site : undefined;
  }

  /** Whether it is known to have no site that could take a write. */
  get ownerRunsWrites(): boolean {
    return this.#consistency === "strict" || this.#consistency === "bounded";
  }

  get hasSites(): boolean {
    return this.#consistency === "causal";
  }

  /** Whether the session has made or seen a write that only a cut-off site may hold. */
  get unsaved(): boolean {
    return namesSheet(this.session);
  }

  depart(link: Link, connection: Connection, session = this.session): Departure {
    return { link, connection, session, mendings: this.#mendings, leavings: this.#leavings };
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

  /**
   * Gives an error in place of an answer that could leave a session which no entry serves until a cut heals, or which the player
   * has left behind. The first needs two calls that overlap, and are answered on both sides of the cut.
   */
  screen(sent: Departure, answer: Answer): Answer {
    if (!fromEntry(answer) || !answer.session || isSessionLost(answer)) return answer;
    const overtaken = this.#site !== undefined && this.#site !== sent.link && this.session !== sent.session;
    const strands = namesSheet(answer.session)
      ? overtaken || sent.leavings !== this.#leavings
      : overtaken && this.unsaved;
    if (!strands) return answer;
    const applied = answer instanceof Refusal ? answer.applied : answer.saved ? "unknown" : "no";
    return new TagalongError("session_behind", `${sent.link.label} has answered from the other side of a cut`, applied);
  }

  /** Learns from an answer whether its entry serves the group. */
  judge(link: Link, answer: Answer): void {
    if (answer instanceof Refusal && answer.code === "session_behind") this.detour.note(link);
    else if (fromEntry(answer) && !(answer instanceof Refusal && isUnserved(answer))) this.detour.end();
  }

  /** Takes in what an answer says about the group. */
  absorb(sent: Departure, answer: Answer, by: "call" | "watch"): void {
    if (!fromEntry(answer)) return;
    const [{ link, connection }, code] = [sent, answer instanceof Refusal ? answer.code : undefined];
    this.#consistency = answer.consistency ?? this.#consistency;
    if (code === "session_behind") [this.#tied, this.insists] = [true, true];
    if (!answer.session || code === "session_behind" || code === "session_lost") return;
    const held = this.session;
    // A strict group's token is only a route.
    this.session = answer.consistency === "strict" ? answer.session : advance(held, sent.session, answer.session);
    if (answer.consistency !== "causal") return;
    const seemsCutOff = connection.silent.has(connection.node) || link.accused;
    this.#tied = this.unsaved || (seemsCutOff && sent.leavings === this.#leavings);
    [this.causal, this.#site, this.insists] = [true, link, link.accused];
    if (by === "call" && this.session !== held) this.#renewWatches(link);
  }

  /** Makes later calls, and later results of watches, see all that a session stands for. */
  add(session: string): void {
    const [held, joined] = [this.session, advance(this.session, "", session)];
    if (joined.length > maxAddedBytes) {
      throw new TagalongError("too_large", "too many sessions have been added: call the group, which merges them");
    }
    [this.session, this.causal] = [joined, true];
    if (joined.length !== held.length) this.#renewWatches(undefined);
  }

  /** Follows a change of cell. */
  moveTo(entry: Link): void {
    if (this.givesUp && this.#site !== entry) this.leaveSite();
  }

  /** Gives the session up, if the program allows, after an entry was found behind it. Reports whether it did. */
  leavesIfBehind(answer: Answer): boolean {
    const leaves = answer instanceof Refusal && answer.code === "session_behind" && this.givesUp && this.unsaved;
    if (leaves) this.leaveSite();
    return leaves;
  }

  /** Stops waiting for the entry that the group is tied to. */
  leaveSite(): void {
    const [tied, unsaved] = [this.#tied, this.unsaved];
    [this.#tied, this.#site] = [false, undefined];
    this.#leavings++;
    if (unsaved) this.#goOnWith(withoutSheets(this.session));
    if (tied || unsaved) this.#renewWatches(undefined);
  }

  /** An entry holds a watch only to the session that it began with, and to what that entry has shown since. */
  #renewWatches(shownBy: Link | undefined): void {
    for (const watch of this.watches) watch.renewUnlessAt(shownBy);
  }

  /** Whether an attempt's session has since lost writes, so that its `session_lost` is no news. */
  isMendedSince(sent: Departure): boolean {
    return sent.mendings !== this.#mendings && sent.session !== this.session;
  }

  /** Goes on without the writes that an entry has said are gone. */
  rewind(carried: string, { session }: Refusal): void {
    this.#besideLoss = tokensOf(advance(this.session, `${carried},${session}`, ""));
    this.#goOnWith(advance(this.session, carried, session));
  }

  #goOnWith(remains: string): void {
    if (this.unsaved) this.localLosses++;
    this.session = remains;
    this.#mendings++;
    this.losses++;
  }

  /** Goes on in silence if a token from before the last loss has met that loss again, and reports whether it did. */
  forgives(carried: string, { session }: Refusal): boolean {
    const tokens = tokensOf(carried);
    if (!this.#besideLoss.some((token) => tokens.includes(token))) return false;
    this.#besideLoss = this.#besideLoss.filter((token) => !tokens.includes(token));
    this.session = advance(this.session, carried, session);
    this.#mendings++;
    return true;
  }

  /** Notes that a call fails for the losses so far. */
  noteFailed(): void {
    this.lossesFailed = this.lossesTold = this.losses;
  }
}

/** Other errors are the client's own. */
function fromEntry(answer: Answer): answer is Result | Refusal {
  return answer instanceof Refusal || !(answer instanceof TagalongError);
}
