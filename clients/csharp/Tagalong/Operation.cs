using System;
using System.Threading;

namespace Tagalong
{
    /// <summary>
    /// A call or a watch, across its attempts. Every event, be it an answer, a timer or news of an entry,
    /// only notes what happened and calls Step, which decides from the state alone what to do next.
    /// </summary>
    internal abstract class Operation : IComparable<Operation>
    {
        private const double LongestPauseMs = 2000;

        private IDisposable? alarm;
        private CancellationTokenRegistration registration;

        protected Operation(Context context, Past past) => (Context, Past, Serial) = (context, past, ++context.Started);

        public long Serial { get; }

        public Past Past { get; }

        /// <summary>Every entry refuses a flush during a cut, so that says nothing of the entry.</summary>
        public virtual bool Flushes => false;

        protected Context Context { get; }
        protected Routes Routes => Context.Routes;
        protected double Now => Context.Loop.Now;
        protected double Deadline { get; set; } = double.PositiveInfinity;
        protected double RetryAt { get; set; }
        protected bool Finished { get; private set; }
        protected int Failures { get; set; }
        protected Link? FailedAt { get; set; }
        protected TagalongException? LastError { get; set; }

        public int CompareTo(Operation? other) => Serial.CompareTo(other?.Serial ?? 0);

        public abstract void Step();

        public abstract void Fail(TagalongException error);

        public void StepSoon() => Context.Loop.Post(Step);

        protected void Start(CancellationToken token)
        {
            Routes.Heed();
            Routes.Suspect(Past.Detour.Avoided); // which brings in a spare
            Past.Users++;
            Context.Operations.Add(this);
            Context.Lifeline.ExpectAnswers();
            registration = token.Register(() => Context.Loop.Post(Cancel));
            if (token.IsCancellationRequested) Cancel();
            else if (Flushes ? Context.Closed : Context.Closing) Fail(TagalongException.Closed());
            else Step();
        }

        protected void Cancel() => Fail(new(ErrorCode.Cancelled, "its cancellation token was cancelled"));

        protected virtual void Finish()
        {
            Finished = true;
            Past.Users--;
            Past.UsedAt = Now;
            alarm?.Dispose();
            Context.Operations.Remove(this);
            registration.Dispose();
        }

        protected void StepAt(double time)
        {
            alarm?.Dispose();
            alarm = Finished ? null : Context.Loop.After(time - Now, Step);
        }

        /// <summary>Plans another attempt after an error, or ends the operation with it.</summary>
        protected void Setback(Link link, TagalongException error)
        {
            LastError = error;
            if (error.RetryAfter > TimeSpan.Zero)
            {
                // The group's calls stay away from the node. Those refused together don't return together.
                Past.PausedUntil = RetryAt = Now + Math.Min(error.RetryAfter.TotalMilliseconds, LongestPauseMs) * (0.5 + Chance.Fraction());
                if (!OutlastsRefusal()) Fail(error);
            }
            else if (Context.Tokens.Curable(error))
            {
                var firstMs = error.Code == ErrorCode.Overloaded ? 32 : 4;
                // A pause must leave time for the attempt that follows it.
                (FailedAt, RetryAt) = (link, Now + Chance.Backoff(Failures++, firstMs, Math.Clamp((Deadline - Now) / 2, firstMs, 1000)));
                if (error.Unserved) Blame(link);
            }
            else Fail(error);
            Step();
        }

        /// <summary>Reports whether to go on after a refusal that says when to come back, and pays for that.</summary>
        protected virtual bool OutlastsRefusal() => true;

        /// <summary>Notes that an entry has failed the operation, or has kept it waiting to the end.</summary>
        protected void Blame(Link link)
        {
            if (Flushes) return;
            Past.Detour.Note(link);
            Routes.Suspect(new[] { link });
        }

        /// <summary>The time that an attempt at an entry says it was sent at.</summary>
        protected double SentAt(Link link) => Context.Clock.SentAt(() => Routes.HasStandby(link));

        /// <summary>Ends the operation if every entry refuses the client for good. Reports whether it has ended, now or before.</summary>
        protected bool EndsIfShutOut()
        {
            if (!Finished && Routes.Failure is { } failure && !Context.Tokens.Curable(failure)) Fail(failure);
            return Finished;
        }
    }
}
