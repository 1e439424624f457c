using System;
using System.Collections.Generic;
using System.Linq;
using System.Threading;
using System.Threading.Tasks;

namespace Tagalong
{
    /// <summary>One call: tried again, and at a second entry, under one request ID until it is answered or its time is up.</summary>
    internal sealed class Call : Operation
    {
        /// <summary>Runs no code, and is answered once its session's local writes are saved.</summary>
        public const string FlushMethod = "$flush";

        private const double LongestAttemptMs = 60_000;
        /// <summary>Time past the deadline for an entry's own account of it to arrive, which may say that nothing was applied.</summary>
        private const double GraceMs = 250;
        /// <summary>A call that is held back takes this long to fail, so that a caller who tries again at once doesn't spin.</summary>
        private const double HeldBackMs = 5;
        /// <summary>A new connection can't answer in time, so the last entry that is not out gets this long before one is opened.</summary>
        private const double LastEntryGetsMs = 300;
        private const int MaxOpen = 3;
        /// <summary>A call that has waited this long is hedged whatever else its entries answer, and whatever is said of the others.</summary>
        private const double OverdueAfterMs = 1000;
        private const double ClockPollMs = 5;
        /// <summary>How long a write waits for its entry to tell the time, when its key's stamp is far ahead.</summary>
        private const double AwaitTimeMs = 100;
        private const double ClockJumpMs = 10_000;
        /// <summary>A group remembers a request ID for at least this long.</summary>
        private const double RememberedMs = 60_000;

        private readonly byte[] argument;
        private readonly bool unordered;
        private readonly double began, halfway;
        /// <summary>The entries that haven't answered, and when each was asked.</summary>
        private readonly Dictionary<Link, double> open = new();
        private readonly TaskCompletionSource<(Delivery?, TagalongException?)> outcome = Loop.Promise<(Delivery?, TagalongException?)>();
        private Place? place;
        private string id;
        /// <summary>The clock's setting when the ID was made, unless it is the caller's own.</summary>
        private double? mintedAtOffset;
        private int attempts;
        /// <summary>Attempts that may have changed state, or yet may.</summary>
        private int doubtful;
        /// <summary>Of its session, before it began.</summary>
        private int losses;
        private bool hedged;
        /// <summary>It asks the owner for a stamp above its keys'.</summary>
        private bool raise;
        /// <summary>It has no place, and so must not run as a write.</summary>
        private bool asRead;
        /// <summary>An attempt has gone with its place, and so could write.</summary>
        private bool sentInLine;
        /// <summary>Of a call-off's method.</summary>
        private Call? lender;

        public Call(Context context, Past past, string method, byte[] argument, CallOptions options) : base(context, past)
        {
            (Method, this.argument, id, unordered, began) = (method, argument, options.Id ?? "", options.Unordered || method == FlushMethod, Now);
            (Fresh, losses) = (id == "", past.Losses);
            (Deadline, halfway) = (began + options.TimeoutMs, began + options.TimeoutMs / 2);
        }

        public string Method { get; }

        /// <summary>Its ID was made for it alone.</summary>
        public bool Fresh { get; private set; }

        /// <summary>Made only when an attempt needs it, by when an entry has told the time.</summary>
        public string Id
        {
            get
            {
                if (id == "") (id, mintedAtOffset) = (Past.Ids.Next(Context.Clock.Now), Context.Clock.OffsetMs);
                PassOwnId();
                return id;
            }
        }

        public override bool Flushes => Method == FlushMethod;

        public bool UnderWay => open.Count > 0;

        public bool MayBeSavedLocally => !Finished && !asRead && !GivenUp && !Flushes && !Past.OwnerRunsWrites;

        /// <summary>Whether its method writes, if the client knows.</summary>
        public bool? Writes
        {
            get => Context.Writes.TryGetValue((Past.Name.Function, Method), out var writes) ? writes : null;
            private set => Context.Writes[(Past.Name.Function, Method)] = value == true;
        }

        private bool GivenUp => place?.GivenUp == true;

        /// <summary>A site may hold an earlier client's run under this call's ID, which no stop would reach.</summary>
        private bool MayRepeatLocalWrite => !Fresh && Past.Causal && !Past.OwnerRunsWrites && RisingIds.TimeOf(id) <= Past.TakenOverAt;

        /// <summary>Stops might keep it from being answered as local.</summary>
        private bool MayBeAtCutOffSite => Past.Unsaved || (Past.HasSites && LastError?.Code == ErrorCode.NoQuorum);

        public async Task<T> Run<T>(Func<Delivery, T> wrap, CancellationToken token)
        {
            var (delivery, error) = await Begin(token);
            return error == null ? wrap(delivery!) : throw error.For(token);
        }

        public Task<(Delivery?, TagalongException?)> Begin(CancellationToken token)
        {
            // Even a refusal is work for the node. But a repeat needs its place in the line.
            if (began < Past.PausedUntil && !MayRepeatLocalWrite)
            {
                const string detail = "the call was not sent, since the group's node has more calls than it can run";
                LastError = new(ErrorCode.Overloaded, detail, retryAfter: TimeSpan.FromMilliseconds(Math.Ceiling(Past.PausedUntil - began)));
                Deadline = RetryAt = began + HeldBackMs;
                NoteFailure(LastError);
            }
            else Join(Writes);
            Start(token);
            return outcome.Task;
        }

        public override void Step()
        {
            if (EndsIfShutOut()) return;
            var (now, end) = (Now, Deadline + (UnderWay ? GraceMs : 0));
            if (now >= end)
            {
                var mute = open.Keys.ToList();
                Fail(WhyLate());
                mute.ForEach(Blame);
                return;
            }
            var admitted = GivenUp || Past.Admit(this);
            // An ID with a wrong date can't be replaced once an attempt may have run.
            if (Context.Clock.Doubted && !UnderWay && Routes.Connections.Any())
            {
                foreach (var connection in Routes.Connections) connection.Sound();
                StepAt(Math.Min(end, now + ClockPollMs));
                return;
            }
            if (now >= RetryAt && now < Deadline && admitted && place?.AwaitsTurn() != true)
            {
                var next = Routes.Pick(Past, FailedAt, open.ContainsKey);
                if (next?.Connection is { } connection && IsWorthTrying(next, now)) Attempt(next, connection);
                // An entry and its standby may fail together, and neither report the other. Suspecting them brings in a spare.
                else if (next == null && open.Count > 1 && NeedsHedge(now)) Routes.Suspect(open.Keys.ToList());
                else if (open.Count == 1 && WaitedMs(now) >= LastEntryGetsMs && NeedsHedge(now)) Routes.SuspectIfLast(open.Keys.First());
            }
            StepAt(Math.Min(end, now < RetryAt ? RetryAt : now + Routes.PatienceMs));
        }

        public override void Fail(TagalongException error)
        {
            if (Finished) return;
            Finish();
            var barred = GivenUp && error.Barred;
            var mustNotRun = barred || (GivenUp && error.Code == ErrorCode.SessionLost);
            if (place != null && !Context.Closing && (mustNotRun || CouldLandLater(error)))
            {
                if (barred) lender?.Fail(error);
                place.Borrows |= barred;
                place.CallOff |= mustNotRun;
                GiveUp(error);
            }
            else if (place != null)
            {
                NoteFailure(error);
                place.Leave();
            }
            var maybeApplied = doubtful > 0 || (!Fresh && error.Code != ErrorCode.Conflict);
            outcome.SetResult((null, new(error.Code, error.Detail, maybeApplied, (Fresh && attempts == 0) || id == "" ? null : id, error.RetryAfter)));
        }

        protected override void Finish()
        {
            base.Finish();
            PassOwnId();
            Past.Dismiss(this);
            if (LastError?.Code != ErrorCode.Overloaded) Context.Budget.Earn();
        }

        protected override bool OutlastsRefusal()
        {
            if (GivenUp || UnderWay) return true;
            if (!Context.Budget.Affords || RetryAt >= Deadline) return false;
            Context.Budget.Spend();
            return true;
        }

        private void Join(bool? writes)
        {
            asRead = writes == false;
            if (!asRead && !unordered) place = Past.Line.Join(this, mayRead: writes != true);
        }

        /// <summary>Not at the call's start, since earlier calls may have yet to make their IDs.</summary>
        private void PassOwnId()
        {
            if (!Fresh) Past.Ids.PassId(id, Context.Clock.Now);
        }

        /// <summary>Another entry is tried if all that have the call are out or unusually silent, or it is overdue.</summary>
        private bool IsWorthTrying(Link next, double now)
        {
            if (!UnderWay) return true;
            var (best, its) = (open.Keys.Min(Routes.ConditionOf), Routes.ConditionOf(next));
            if (its < best && (best > Condition.CutOff || (best == Condition.CutOff && !Past.Causal))) return true;
            // Across a partition, each side says that the other is silent.
            var asGood = its == Condition.Fit || (its == Condition.Silent && best >= Condition.Silent);
            return (asGood || WaitedMs(now) >= OverdueAfterMs) && open.Count < MaxOpen && NeedsHedge(now) && PayForHedge(now);
        }

        /// <summary>Since the last attempt. A large argument is first given the time that a modest link takes, since a hedge would only share that link.</summary>
        private double WaitedMs(double now) => now - open.Values.Max() - Connection.CarryMs(argument.Length) / 4;

        private bool NeedsHedge(double now)
        {
            var (waitedMs, silentMs) = (WaitedMs(now), now - open.Keys.Max(link => link.Connection?.HeardAt ?? 0));
            // While a long record arrives, the answer may be in it, and a hedge would only share its link.
            if (silentMs < OverdueAfterMs && now <= halfway && open.Keys.Any(link => link.Connection?.Receiving == true)) return false;
            return waitedMs >= OverdueAfterMs || Math.Min(waitedMs, silentMs) >= Routes.PatienceMs;
        }

        /// <summary>
        /// A call that has used half its time passes the budget, or it could fail for want of a hedge.
        /// So does a write that a later one has overtaken, and must wait for.
        /// </summary>
        private bool PayForHedge(double now)
        {
            if (!hedged && (Context.Budget.Affords || now > halfway || place?.Overtaken == true))
            {
                hedged = true;
                Context.Budget.Spend();
            }
            return hedged;
        }

        private async void Attempt(Link link, Connection connection)
        {
            var askedAt = open[link] = Now;
            link.Attempts++;
            var answer = await Send(link, connection);
            link.Attempts--;
            open.Remove(link);
            if (Finished) return;
            if (answer == null) Step();
            else if (answer.Error is { } error)
            {
                if (place != null && Context.Tokens.Curable(error)) Past.Line.LastError = error;
                Setback(link, error);
            }
            else Succeed(link, answer, askedAt);
        }

        /// <summary>Gives no answer if another attempt is due, with no pause.</summary>
        private async Task<Answer?> Send(Link link, Connection connection)
        {
            // A loss has been taken out of the session, so no entry would tell this call.
            // A write that may have run ends after any loss, since it would run again without what it had seen.
            var orphaned = losses < Past.Losses && place != null && (GivenUp || doubtful > 0);
            if ((Past.LossesFailed < Past.Losses || orphaned) && place?.CallOff != true) return FailForLoss(new(ErrorCode.SessionLost, "a write that this session made or saw is gone"));
            var (sending, order) = place?.Send(MayBeAtCutOffSite) ?? default;
            // A call-off changes nothing, so no past need hold it up.
            var session = place?.CallOff == true && !Past.OwnerRunsWrites ? "" : Past.Seen;
            var sent = Past.Depart(link, connection, session);
            var request = new Request(Past.Name, Method, argument, session)
            {
                Id = Id,
                // A copy may answer a read only if no write can have its ID.
                FreshId = Fresh && (asRead || (doubtful == 0 && !GivenUp)),
                Order = order,
                Raise = raise,
                SentMs = SentAt(link),
                AsRead = asRead || (place != null && order == null),
                // A write in doubt would stop all others until the cut heals, so the attempt gets time to be refused.
                TimeoutMs = Math.Clamp(Deadline - Now, Past.Unsaved ? GraceMs / 2 : 1, LongestAttemptMs),
            };
            sentInLine |= order != null;
            attempts++;
            doubtful++;
            var answer = await connection.Call(request);
            if (Finished) return answer;
            var screened = Past.Screen(sent, answer);
            // A call-off has no session, so it could be stranded for good. Its answer settles it all the same.
            if (place?.CallOff != true) answer = screened;
            if (!Flushes) Past.Judge(link, answer);
            Past.Absorb(sent, screened, byCall: true);
            if (order != null) Past.Line.Stops.NoteAnswer(sending, order, answer);
            if (answer.Error is not { } error) return answer;
            if (ChangedNothing(error)) doubtful--;
            if (error.Code == ErrorCode.OutOfTurn || (error.Code == ErrorCode.StaleId && Outbids(answer, connection)))
            {
                Writes = true;
                if (asRead) return Rejoin();
                if (sending > 0) place?.Park(sending);
                return null;
            }
            if (answer.SessionLost)
            {
                if (Past.IsMendedSince(sent) || (!GivenUp && Past.Forgives(request.Session, answer))) return null;
                if (!GivenUp) Past.Rewind(request.Session, answer);
                return FailForLoss(error);
            }
            if (open.Count == 1 && !Flushes && Past.LeavesIfBehind(answer)) return null;
            return await DropMisdatedId(error, connection) ? null : answer;
        }

        /// <summary>
        /// Takes in that a key has a higher stamp than the call's ID, and reports whether the call can go on under a new one. A player gets
        /// above the stamp by its ID. Any other caller asks the owner to raise the write, so that players can't drag its IDs ahead.
        /// </summary>
        private bool Outbids(Answer stale, Connection connection)
        {
            var player = Context.Tokens.ArePlayers;
            if (player) Past.Ids.PassStamp(stale.StampMs);
            if (!Fresh || doubtful > 0 || GivenUp) return false;
            (id, raise, LastError) = ("", !player, stale.Error);
            if (player && RisingIds.OutOfReach(stale.StampMs + 1, Context.Clock.Now))
            {
                connection.Ping();
                RetryAt = Now + AwaitTimeMs;
            }
            return true;
        }

        private Answer FailForLoss(TagalongException error)
        {
            // The call behind one that was given up will be told.
            if (!GivenUp) Past.NoteFailed();
            Fail(error);
            return Answer.Of(error);
        }

        private TagalongException WhyLate()
        {
            var cause = LastError ?? place?.Obstacle ?? Routes.Failure ?? new(ErrorCode.Timeout, "no answer came in time");
            // A refused token says nothing of the attempts that had another.
            if (cause.Code != ErrorCode.Unauthenticated || doubtful == 0) return cause;
            return new(ErrorCode.Timeout, $"no answer came in time, and one attempt was told: {cause.Detail}");
        }

        private void Succeed(Link link, Answer result, double askedAt)
        {
            var wrote = result.Saved != Saved.None;
            // One that was given up is answered as a read is, unless it has run.
            if (wrote || !GivenUp) Writes = wrote;
            Finish();
            // This attempt has met code that reads, and another may have met code that writes.
            if (!wrote && !GivenUp && doubtful > 1 && place?.SentAsWrite == true) GiveUp();
            else place?.Leave();
            outcome.SetResult((new Delivery(result, id, link.Label, attempts), null));
            var now = Now;
            Routes.Trust(link, result);
            if (result.Saved != Saved.Local) Routes.NoteRoundTrip(now - askedAt);
            var beaten = open.Where(other => other.Value < askedAt && ((other.Key.Connection?.HeardAt ?? 0) < other.Value || now - other.Value >= OverdueAfterMs));
            Routes.Suspect(beaten.Select(other => other.Key).ToList());
        }

        /// <summary>Takes in that a deploy has turned the call into a write.</summary>
        private Answer? Rejoin()
        {
            if (Past.Line.Latest > Serial && !unordered)
            {
                return Answer.Of(new(ErrorCode.OutOfTurn, $"a deploy has turned \"{Method}\" into a write, and a later write has been started meanwhile"));
            }
            Join(writes: true);
            return null;
        }

        /// <summary>An expired ID may have been used, unless it is so new that the group would remember.</summary>
        private bool ChangedNothing(TagalongException error) =>
            error.Code == ErrorCode.RequestExpired ? Fresh && Now - began < RememberedMs : !error.MaybeApplied;

        /// <summary>The ID has a wrong date if the clock was wrong, or a stamp was too far ahead. While it has had no effect, another can replace it.</summary>
        private async Task<bool> DropMisdatedId(TagalongException refusal, Connection connection)
        {
            if (mintedAtOffset is not { } offset || refusal.Code is not (ErrorCode.BadRequest or ErrorCode.RequestExpired)) return false;
            await connection.Ping();
            var ahead = RisingIds.OutOfReach(RisingIds.TimeOf(id) ?? 0, Context.Clock.Now);
            if (ahead) Past.Ids.DropStamp();
            if ((!ahead && Math.Abs(Context.Clock.OffsetMs - offset) <= ClockJumpMs) || Finished || doubtful > 0) return false;
            id = "";
            return true;
        }

        private bool IsUnsettled(TagalongException error)
        {
            var repeats = MayRepeatLocalWrite || (!Fresh && error.Code == ErrorCode.StaleId);
            return (doubtful > 0 && sentInLine) || (repeats && error.Code is not (ErrorCode.Conflict or ErrorCode.FunctionError));
        }

        /// <summary>For a write that won't be sent, or won't be again.</summary>
        private void NoteFailure(TagalongException error)
        {
            var stopped = error.Code is ErrorCode.Conflict or ErrorCode.StaleId || (error.Code == ErrorCode.FunctionError && Past.OwnerRunsWrites);
            if (!Fresh && !unordered && Writes != false && !stopped) Past.Line.Stops.Add(id, Past.Line.Sendings, RisingIds.TimeOf(id) > Past.TakenOverAt);
        }

        private bool CouldLandLater(TagalongException error)
        {
            if (GivenUp) return Context.Tokens.Curable(error);
            var tooOld = error.Code == ErrorCode.RequestExpired && Past.OwnerRunsWrites;
            return IsUnsettled(error) && !tooOld && (place?.SentAsWrite == true || Writes != false);
        }

        private void GiveUp(TagalongException? error = null)
        {
            if (place is not { } held) return;
            held.Borrows |= Past.OwnerRunsWrites || (held.SentAsWrite && Writes == false);
            held.CallOff |= held.Borrows;
            if (error != null && held.CallOff) NoteFailure(error);
            held.GiveUp(() => Settle(held));
        }

        /// <summary>
        /// Sends the call again as given up, so that the group either shows that it has run or sees that it never will.
        ///
        /// In a causal group that is the same write, so that a cut-off site can settle it too: a stamped write is applied, and the owner
        /// fences any other. Otherwise it is a call-off, which never runs. So is a write whose session has lost what it had seen.
        /// Only that keeps its argument, by which a site can tell that it is stamped.
        /// </summary>
        private void Settle(Place held)
        {
            var later = held.Borrows ? held.Lender : null;
            var (method, bytes) = later == null ? (Method, argument) : (later.Method, Array.Empty<byte>());
            var options = new CallOptions { Id = id };
            options.Timeout += TimeSpan.FromMilliseconds(Connection.CarryMs(bytes.Length));
            held.Holder = new Call(Context, Past, method, bytes, options) { place = held, lender = later, losses = losses, raise = raise, Fresh = Fresh };
            held.Holder.Start(default);
        }
    }
}
