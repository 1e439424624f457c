using System;
using System.Collections.Generic;
using System.IO;
using System.Linq;
using System.Threading.Tasks;

namespace Tagalong
{
    /// <summary>The protocol on one socket. It ends with the entry's process, so what the entry held when it opened, it holds still.</summary>
    internal sealed class Connection
    {
        private const double AnswerWithinMs = 5000;
        private const double PingAfterMs = 15_000;
        private const ulong MaxRestMs = 10_000;
        private const double PongWithinMs = 100;
        private const double ProbeEveryMs = 5000;
        // What one connection holds for an entry that doesn't answer.
        private const int MaxPending = 1 << 14;
        private const int MaxUnsentBytes = 16 << 20;

        private readonly Context context;
        private readonly string url;
        private readonly Action changed, noticed;
        private readonly Pipe pipe;
        private readonly SortedDictionary<ulong, (Action<Answer> Hear, int Bytes)> pending = new();
        private readonly Dictionary<ulong, (TaskCompletionSource<bool> Answered, double Date)> pings = new();
        /// <summary>The last result of each watch that a Delta may follow.</summary>
        private readonly Dictionary<ulong, Answer> bases = new();
        private readonly HashSet<string> observed = new();
        private bool declaredLookout;
        private ulong lastTag;
        private byte lastHeard;
        private int calls;
        private double restMs, roundTripMs, pingedAt, authenticatedOn, probedAt = double.NegativeInfinity;
        /// <summary>Of the sounding that nothing has followed.</summary>
        private double? soundedAt;
        private Pipe? probe;
        private readonly double dialledAt;
        /// <summary>While the others answer, the address has not changed, and the entry is more likely slow. A crowd's handshakes would keep it so.</summary>
        private readonly double aloneMs = 3000 + Chance.Bits48() % 3000;
        private IDisposable? overdue;

        /// <summary>Tells when it has opened or ended, and when it has brought a notice about some node.</summary>
        public Connection(Context context, string url, string token, Action changed, Action noticed)
        {
            (this.context, this.url, this.changed, this.noticed) = (context, url, changed, noticed);
            HeardAt = pingedAt = dialledAt = Now;
            pipe = new Pipe(context.Loop, url, () => { }, Heard, Hear, Lose);
            Authenticate(token);
            ExpectAnswer();
        }

        /// <summary>The entry's name. Empty until it has accepted a token.</summary>
        public string Node { get; private set; } = "";

        /// <summary>The nodes that the entry can't hear, and when it said so; itself, if it is cut off.</summary>
        public Dictionary<string, double> Silent { get; } = new();

        public bool CutOff => Silent.ContainsKey(Node);

        /// <summary>When it last said that it was no longer cut off.</summary>
        public double BackAt { get; private set; } = -1;

        /// <summary>The percent of its clients that a slow entry asks to use their next one.</summary>
        public (ulong Own, ulong Guests) Diverted { get; private set; }

        public double HeardAt { get; private set; }

        public TagalongException? Ended { get; private set; }

        /// <summary>It ended though its entry answers.</summary>
        public bool Dead { get; private set; }

        /// <summary>A long record is on its way in.</summary>
        public bool Receiving => pipe.Receiving;

        public bool OwesAnswers => pending.Count > 0;

        /// <summary>The silence that a crowded entry has asked it to bear, if it only watches.</summary>
        public double RestMs => calls > 0 ? 0 : restMs;

        /// <summary>When its entry was last known to be out.</summary>
        public double ExcusedAt { get; set; }

        /// <summary>Whether the answer to its sounding is late.</summary>
        public bool Late => Now - soundedAt - Math.Max(PongWithinMs, 2 * roundTripMs) is >= 0 and var lateMs && lateMs >= BusyMs;

        /// <summary>For how long its arguments, or a long result, may keep it silent.</summary>
        private double BusyMs => Receiving ? Allowance.LongestPieceMs : context.Allowance.ExcusesMs(UploadMs, HeardAt);

        private double UploadMs => CarryMs(pending.Values.Sum(asker => (long)asker.Bytes));

        private double Now => context.Loop.Now;

        /// <summary>How long a poor radio link takes to carry so many bytes, unless they are few.</summary>
        public static double CarryMs(long bytes) => Math.Max(bytes - 4096, 0) / 16.0;

        public void Send(byte[] record) => pipe.Send(record);

        public void Authenticate(string token)
        {
            authenticatedOn = context.Loop.Date;
            Send(Records.Auth(token));
        }

        public Task<Answer> Call(Request request)
        {
            var (tag, answered) = (++lastTag, Loop.Promise<Answer>());
            calls++;
            Ask(Records.Call, tag, request, answer =>
            {
                calls--;
                pending.Remove(tag);
                answered.SetResult(answer);
            });
            return answered.Task;
        }

        /// <summary>Passes on every result, and at most one error. Gives a way to stop.</summary>
        public Action Watch(Request request, Action<Answer> hear)
        {
            var tag = ++lastTag;
            Ask(Records.Watch, tag, request, answer =>
            {
                // A copy, since the program may change its own.
                if (answer.Error == null && answer.Bytes.Length <= Records.MaxDeltaBytes) bases[tag] = answer with { Bytes = answer.Bytes.ToArray() };
                else bases.Remove(tag);
                hear(answer);
            });
            return () =>
            {
                bases.Remove(tag);
                if (pending.Remove(tag)) Send(Records.Cancel(tag));
            };
        }

        public void Observe(string node)
        {
            if (node != "" && node != Node && observed.Add(node)) Send(Records.Observe(node));
        }

        /// <summary>Tells the entry whether it is only a lookout, if that has changed.</summary>
        public void Declare(bool lookout)
        {
            if (lookout != declaredLookout) Send(Records.Lookout(lookout));
            declaredLookout = lookout;
        }

        /// <summary>Ends once the clock has been set afresh, or the connection is lost.</summary>
        public Task Ping()
        {
            if (Ended != null) return Task.CompletedTask;
            ExpectAnswer();
            return SendPing();
        }

        public void KeepAlive()
        {
            if (Now - pingedAt < PingAfterMs) return;
            pingedAt = Now;
            Ping();
        }

        /// <summary>Asks for a sign of life, unless it is waiting for one.</summary>
        public void Sound()
        {
            if (soundedAt != null) return;
            soundedAt = Now;
            SendPing();
        }

        /// <summary>Ends the connection if it is still silent after the entry has answered on another.</summary>
        public void Probe(IEnumerable<Connection> all)
        {
            var owedAt = Math.Max(soundedAt ?? 0, ExcusedAt);
            if (Now - owedAt < aloneMs && all.Any(other => other.dialledAt < owedAt && !other.Late)) return;
            if (Now - probedAt < ProbeEveryMs) return;
            var unanswered = soundedAt;
            probe?.Dispose();
            probedAt = Now;
            probe = new Pipe(context.Loop, url, Opened, () => { }, (_, _) => { }, Refused);

            void Refused(string why) => probedAt -= ProbeEveryMs - PongWithinMs; // the network may be back in a moment

            void Opened()
            {
                probe?.Dispose();
                // An entry that has just resumed answers both at once.
                context.Loop.After(PongWithinMs / 2, () =>
                {
                    Dead = soundedAt == unanswered;
                    if (Dead) LoseForSilence("it went silent");
                });
            }
        }

        public void End(TagalongException cause)
        {
            if (Ended != null) return;
            Ended = cause;
            overdue?.Dispose();
            pipe.Dispose();
            probe?.Dispose();
            changed();
            var lost = Answer.Of(new(cause.Code, cause.Detail, maybeApplied: true));
            foreach (var tag in pending.Keys.ToList())
            {
                if (pending.Remove(tag, out var unanswered)) unanswered.Hear(lost);
            }
            foreach (var ping in pings.Values) ping.Answered.SetResult(false);
        }

        private void Ask(byte type, ulong tag, Request request, Action<Answer> hear)
        {
            var full = pending.Count >= MaxPending || pipe.UnsentBytes >= MaxUnsentBytes;
            if ((Ended ?? (full ? new TagalongException(ErrorCode.Overloaded, $"too many calls wait for {Node}") : null)) is { } refusal)
            {
                context.Loop.Post(() => hear(Answer.Of(refusal)));
                return;
            }
            pending[tag] = (hear, request.Argument.Length);
            Send(Records.Ask(type, tag, request));
        }

        private Task SendPing()
        {
            var answered = Loop.Promise<bool>();
            pings[++lastTag] = (answered, context.Loop.Date);
            Send(Records.Ping(lastTag));
            return answered.Task;
        }

        private void ExpectAnswer()
        {
            var askedAt = Now;
            overdue ??= context.Loop.After(AnswerWithinMs, Check);

            void Check()
            {
                var leftMs = askedAt + AnswerWithinMs + BusyMs - Now;
                if (leftMs > 0) overdue = context.Loop.After(Math.Min(leftMs, AnswerWithinMs), Check);
                else LoseForSilence("it stopped answering");
            }
        }

        private void LoseForSilence(string why)
        {
            if (Ended == null) context.Allowance.NoteDropped(UploadMs, soundedAt ?? Now);
            Lose(why);
        }

        private void Lose(string why) => End(new(ErrorCode.Unavailable, $"no connection to {(Node == "" ? url : Node)}: {why}"));

        private void Heard()
        {
            overdue?.Dispose();
            (overdue, HeardAt) = (null, Now);
            if (soundedAt != null) roundTripMs = Math.Min(HeardAt - soundedAt.Value, 1000);
            soundedAt = null;
        }

        private void Hear(byte type, RecordReader r)
        {
            if (type == Records.Progress && lastHeard == Records.Progress) context.Allowance.Reset();
            lastHeard = type;
            switch (type)
            {
                case Records.Welcome:
                    var (name, time, expires) = (r.Text(), r.Number(), r.Number());
                    context.Clock.Set(name, time, authenticatedOn);
                    if (expires != 0) context.Tokens.ExpiresAt(expires, time);
                    Node = name;
                    changed();
                    break;
                case Records.Pong when pings.Remove(r.Number(), out var ping):
                    ping.Answered.SetResult(true);
                    context.Clock.Set(Node, r.Number(), ping.Date);
                    restMs = r.Done ? 0 : Math.Min(r.Number(), MaxRestMs);
                    break;
                case Records.Health:
                    var (node, up) = (r.Text(), r.Flag());
                    if (up) Silent.Remove(node);
                    else Silent[node] = Now;
                    if (up && node == Node) BackAt = Now;
                    noticed();
                    break;
                case Records.Divert:
                    Diverted = (r.Number(), r.Number());
                    noticed();
                    break;
                case Records.Result:
                    Answered(r.Number(), Records.ReadResult(r));
                    break;
                case Records.Delta when r.Number() is var tag && pending.ContainsKey(tag):
                    Answered(tag, Records.ReadResult(r, bases.TryGetValue(tag, out var basis) ? basis : throw new InvalidDataException("a delta has no base")));
                    break;
                case Records.Error:
                    Answered(r.Number(), Records.ReadError(r));
                    break;
            }
        }

        private void Answered(ulong tag, Answer answer)
        {
            if (pending.TryGetValue(tag, out var asker)) pending[tag] = (asker.Hear, 0); // its argument has arrived
            if (CarryMs(asker.Bytes) > Allowance.LongestPieceMs && UploadMs <= Allowance.LongestPieceMs) context.Allowance.Reset();
            if (answer.Error is { } error)
            {
                pending.Remove(tag);
                if (error.Code == ErrorCode.Unauthenticated) context.Tokens.Refused();
                if (Node == "") End(error);
            }
            asker.Hear?.Invoke(answer);
        }
    }
}
