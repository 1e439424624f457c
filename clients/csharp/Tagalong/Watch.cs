using System;
using System.Linq;
using System.Threading;
using System.Threading.Tasks;

namespace Tagalong
{
    /// <summary>A subscription to a read method, which moves to wherever a new one would go.</summary>
    internal sealed class Watch : Operation
    {
        /// <summary>An entry that runs gives a first result, or an error, within this time.</summary>
        private const double FirstResultWithinMs = 5250;
        /// <summary>The least by which a group's epoch rises when the group goes back, as in a restore. A change of owner adds one.</summary>
        private const ulong EpochLeap = 1000;

        private readonly string method;
        private readonly byte[] argument;
        private readonly bool resumed;
        private Subscription? current;
        private int attempts;
        private byte[]? last;
        private Delivery? unread;
        private TagalongException? error;
        /// <summary>Of its group's losses, those that it has told or that were told before it began.</summary>
        private int losses;
        /// <summary>The highest of its results, or zero.</summary>
        private ulong epoch;
        /// <summary>The reader has yet to be given a mark.</summary>
        private bool owesMark;
        /// <summary>The session has outrun its last result.</summary>
        private bool chasing;
        /// <summary>It has been in the queue since its last result.</summary>
        private bool hadQueued;
        /// <summary>Had no room for it, so it doesn't go back by itself.</summary>
        private Link? fullAt;
        private TaskCompletionSource<bool>? news;

        /// <summary>It may take the place of one that has had a result.</summary>
        public Watch(Context context, Past past, string method, byte[] argument, CancellationToken token, Watch? before = null) : base(context, past)
        {
            (this.method, this.argument, resumed) = (method, argument, before != null);
            (losses, epoch, owesMark) = before == null ? (past.LossesTold, 0, false) : (before.losses, before.epoch, before.owesMark);
            past.Watches.Add(this);
            Start(token);
        }

        /// <summary>Gives the newest result that the reader hasn't had, or none once the watch is cancelled.</summary>
        public async Task<Delivery?> Next()
        {
            while (error == null && unread == null) await (news = Loop.Promise<bool>()).Task;
            if (error != null) return error.Code == ErrorCode.Cancelled ? null : throw error;
            var next = unread;
            (unread, owesMark) = (null, false);
            return next;
        }

        public void Stop() => Cancel();

        public override void Step()
        {
            if (EndsIfShutOut() || Context.WatchQueue.Holds(this)) return;
            if (Now < RetryAt)
            {
                StepAt(RetryAt);
                return;
            }
            // It moves on from an entry that is said to be out, and has shown nothing to the contrary.
            if (current is { } mute && Now >= mute.DueAt && Routes.ConditionOf(mute.Link) > Condition.Connecting)
            {
                Unsubscribe();
                Blame(mute.Link);
            }
            if (Routes.Pick(Past, FailedAt) is { Connection: { } connection } best && connection != current?.Connection) Subscribe(best, connection);
        }

        public override void Fail(TagalongException cause)
        {
            if (Finished) return;
            Finish();
            Past.Watches.Remove(this);
            Context.WatchQueue.Leave(this);
            Unsubscribe();
            error = new(cause.Code, cause.Detail);
            news?.TrySetResult(true);
        }

        /// <summary>Subscribes again, with the present session, once it has had a result.</summary>
        public void RenewUnlessAt(Link? link)
        {
            if (current?.Stop == null || current.Link == link) return;
            if (current.DueAt == null) Renew();
            else current.Outrun = true;
        }

        private void Renew()
        {
            Unsubscribe();
            FailedAt = fullAt;
            StepSoon();
        }

        private void Unsubscribe()
        {
            current?.Stop?.Invoke();
            current = null;
        }

        private void Subscribe(Link link, Connection connection)
        {
            Unsubscribe();
            var at = current = new Subscription(link, connection) { DueAt = Now + FirstResultWithinMs };
            var request = new Request(Past.Name, method, argument, Past.Seen) { Resumed = resumed || last != null, SentMs = SentAt(link) };
            var (sent, lossesThen) = (Past.Depart(link, connection, Past.Seen), Past.Losses);
            attempts++;
            at.Stop = connection.Watch(request, got =>
            {
                var answer = Past.Screen(sent, got);
                if (!ReferenceEquals(answer, got)) at.Stop?.Invoke();
                Past.Judge(link, answer);
                Past.Absorb(sent, answer, byCall: false);
                if (answer.SessionLost && current == at)
                {
                    if (!Past.IsMendedSince(sent)) Past.Rewind(sent.Session, answer);
                    current = null;
                    Step();
                }
                else if (answer.Error != null)
                {
                    Stumble(answer.Error);
                    Past.LeavesIfBehind(answer);
                }
                else
                {
                    (sent, at.DueAt) = (sent with { Session = answer.Session }, null); // which the next result's token covers
                    Routes.Trust(link, answer);
                    Take(answer, at, lossesThen);
                }
            });

            void Stumble(TagalongException cause)
            {
                if (current != at) return;
                current = null;
                if (cause.Code == ErrorCode.Overloaded)
                {
                    Context.WatchQueue.Join(this);
                    hadQueued = true;
                    if (cause.RetryAfter == TimeSpan.Zero) fullAt = link;
                }
                Setback(link, cause);
            }
        }

        /// <summary>
        /// Drops a result that the session has outrun, and asks again. If that is outrun too, the session may be growing
        /// faster than any answer can come. So it is given, as a read that overlaps the growth would be.
        /// </summary>
        private void Take(Answer result, Subscription at, int lossesThen)
        {
            if (fullAt == at.Link) fullAt = null;
            if (hadQueued) Context.WatchQueue.Release(2);
            hadQueued = false;
            if (!at.Outrun || chasing) Push(result, at.Link, lossesThen);
            chasing = at.Outrun;
            if (at.Outrun) Renew();
        }

        private void Push(Answer result, Link link, int lossesThen)
        {
            // A causal group judges the session.
            var wentBack = result.Level != Consistency.Causal && epoch > 0 && result.Epoch >= epoch + EpochLeap;
            epoch = Math.Max(epoch, result.Epoch);
            var (rewound, same) = (lossesThen > losses || wentBack, last != null && last.AsSpan().SequenceEqual(result.Bytes));
            (Failures, FailedAt, last, losses) = (0, fullAt, result.Bytes.ToArray(), lossesThen);
            Past.LossesTold = Math.Max(Past.LossesTold, losses);
            if (same && !rewound) return;
            owesMark |= rewound;
            unread = new Delivery(result, "", link.Label, attempts, owesMark);
            news?.TrySetResult(true);
        }

        private sealed class Subscription
        {
            public Subscription(Link link, Connection connection) => (Link, Connection) = (link, connection);

            public Link Link { get; }
            public Connection Connection { get; }
            public Action? Stop { get; set; }

            /// <summary>Until it has given a result.</summary>
            public double? DueAt { get; set; }

            /// <summary>The session has grown elsewhere while it awaited its first result.</summary>
            public bool Outrun { get; set; }
        }
    }
}
